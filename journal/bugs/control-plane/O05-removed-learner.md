# O05: a removed learner stayed out of the store for 120 s

**Found by** an independent tester (a model), who paused a joiner for 1.5 s. Another joiner removed its learner.

**Cause.** That learner knows no peer, so it never exits, and its controller waited for a snapshot.

**Fix.** The learner is idle, so the stall detection of [O04](O04-hung-seed.md) replaces it after 5 s.

**Cost.** The removed learner still waits 5 s.

**Test.** `test_cold_start_replaces_a_member_that_makes_no_progress[removed_learner]`.
