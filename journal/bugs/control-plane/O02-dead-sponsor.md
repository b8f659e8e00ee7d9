# O02: a restart during a rejoin stopped five controllers for 120 s

**Found by** an independent tester (a model), who restarted the seed while others were still joining.

**Cause.** A joiner retried one sponsor for 120 s. It held etcd's only learner slot, so that sponsor could not rejoin.

**Fix.** After each failed call, the joiner takes another member that has a quorum. The index that the learner must reach
now comes from the member that added it, because another one may lag.

**Cost.** A failed call of a joiner is followed by a search for another sponsor. The time was not measured.

**Test.** `test_join_continues_after_its_sponsor_has_died`.
