# W20: a write that failed or timed out committed later

**Found by** an independent tester, a model. After a follower's partition of 1 s, a CLI command that had already been
retried and confirmed ran again and undid the next one. After a follower's pause, a deleted VM came back.

**Cause.** The leader executed every command of its term, however late, and the API started requests whose clients had
closed their connections. The same held for a restore: the new process test showed a timed-out restore discarding a
later confirmed write.

**Fix.**

- The leader queues a forwarded command and returns its position. The origin confirms that position only while its client
  still waits, and the leader runs commands in queue order or drops them. A retry starts after the client has given up,
  so it gets a later position. No clock takes part.
- The API starts no write on a closed connection.
- A close can be lost, and a response too. The CLI therefore sends a request ID, which the log and checkpoints keep for the
  last 4,096 requests. It no longer repeats a restore or forced cold start that got no response.
- A controller that was attempting a takeover queued commands of another leader's term. It now compares the terms.

**Rejected.** A deadline in the command needs synchronized clocks, and a retry after 1 s is inside any useful deadline.
Requiring that nothing changed since the origin's revision starves followers beside a busy writer.

**Cost.** A write through a follower takes one more round trip to the leader. A follower that fails in that exchange delays
other writes once, by 500 ms. A client that half-closes its connection gets 503.

**Limit.** Without a request ID, a controller cannot tell a request whose close the network still delays from a new one.
The ordering needs the fix on both the origin and the leader.

**Tests.** `CommandOrderTest` and `tests/cluster/operations/test_confirmed_writes.py`.
