# W24: a lagging follower answered as current

**Found by** two independent testers, both models. A follower that heard the leader but could not reach the store saved a
backup with 2 of 7 gateways, without a warning. After any partition, reads lacked confirmed writes for up to 200 ms.

**Cause.** The stale header and the backup's check asked only whether the log had once been loaded and a leader was heard.

**Fix.** `ReadBarrier` holds each read until the leader and a majority have acknowledged a message sent after its arrival,
and until the replica has revealed every resource change up to the latest revision that they report. Otherwise the read is
stale after 1 s, and a backup is refused. Message sequences start at a random value, because a peer still acknowledges an
earlier process's last message.

**Rejected.** Comparing with the leader's last status fails after a pause, when the queued statuses are old. Waiting for
every committed entry would refuse backups whenever the watermark stalls on grants alone.

**Cost.** One round trip between controllers per read, shared by concurrent reads. With peers of an earlier release, it
takes up to their heartbeat of 50 ms.

**Tests.** `ReadBarrierTest` and `test_follower_that_lacks_a_write_marks_its_reads_and_saves_no_backup`.
