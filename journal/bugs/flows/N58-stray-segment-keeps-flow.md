# N58: one segment with a wrong sequence number keeps its flow open

**Found by** a tester, a model, in the fix of [W01](W01-tcp-tracker-race.md). Commit 3ece287 does not have it. After the VM had sent
one segment whose sequence number was 2^28 too high, the connection worked and closed, but its flow stayed half-closed, with
`tcp_established_timeout`.

**Cause.** `raise_sequence_ends` raises the VM's end by any distance, and a FIN counts only at that end.

**Fix.** A segment raises the end only if it starts within a window of it. A more distant one corrects the flow only when it is retransmitted. It has no cost.

**Test.** `tests/cluster/flows/test_stray_segment.py`.
