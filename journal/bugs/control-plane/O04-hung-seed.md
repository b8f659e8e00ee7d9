# O04: one hung etcd child stopped the other two controllers for 120 s

**Found by** an independent tester (a model), who paused the seed's etcd as it started.

**Cause.** Each step of a starting member had only a timeout of 120 s, and the others wait for a seed.

**Fix.** `StallDetector` counts the time in which no thread of etcd is runnable or waits for a disk, and its database does
not grow. After 5 s of that, the member is replaced. A shorter fixed timeout would never load a large database on a slow
disk. One that doubles would let a broken learner hold its slot for longer each time.

**Cost.** A starting member's threads and database size are sampled; the time was not measured. A member that is paused for 5 s is replaced, although
it might have resumed.

**Test.** `test_cold_start_replaces_a_member_that_makes_no_progress`, cases `hung_seed` and `hung_learner`.
