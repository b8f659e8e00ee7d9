# N51: a border that receives no UDP accuses its healthy peers

**Found by** a tester, a model, in the fix of O10. Commit 3ece287 does not have it. With the agents paused or dead and
all UDP toward one of three borders dropped, 18 to 23 of 40 flows had no reply for as long as it was measured.

**Cause.** A controller's heartbeat over TCP counts as evidence that the border is not cut off. After 1 s it accuses
both peers. The hosts then have a notice for every border, and return to the faulty one.

**Fix.** A controller counts as evidence only while no peer's gossip arrives either, as after their crash. O10's reproducer still passes. It has no cost.

**Test.** `test_hosts_with_paused_agents_leave_a_border_that_receives_no_udp`.
