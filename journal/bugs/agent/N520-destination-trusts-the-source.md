# N520 (R4): the destination of a move trusted its source

**Found by** a review, by a model.

| A compromised agent could | Fix |
| --- | --- |
| Name any block, and so put long holds on other VMs' ports | The destination's configuration lists the VM's leases on the source. It waits up to 0.5 s for a newer one, and ignores the others. |
| Name any owner, and so give the guest the tuples of another's streams | The source sends only the guest's generation. The attachment ID comes from the log. |
| Make any agent buffer and parse 4 MiB | Without a move in the log, a peer's message is not parsed, and one of over 256 bytes closes its session unread. |

Closing every session of an unknown peer was rejected: the host that learns of a move first would wait up to 200 ms for its next connection.

**Cost.** Each grant to a moving VM changes its destination's configuration.

**Tests.** `DestinationIgnoresBlocksThatTheLogHasNotGivenTheSource`, `DestinationWaitsForAGrantThatTheSourceHasSeenFirst`, `PeerSessionsTest`, `migration_fuzzer`.
