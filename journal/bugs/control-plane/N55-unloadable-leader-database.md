# N55: no controller could rejoin beside a leader whose database cannot be loaded

**Found by** an independent tester, a model, who flipped a bit in a superseded record of the etcd leader's database and
restarted a follower. The follower's learner exited at each attempt, and the store stayed at two voters.

**Cause.** A learner reports a corrupt copy ([W21](W21-corrupt-database.md)) only if its etcd runs. The leader never
reads that record, and neither would `verify_own_log`, which reads only current values.

**Fix.** A learner whose etcd exits compacts the cluster's history, which deletes superseded records without decoding them. It also
asks the members to verify their current values.

**Rejected.** Making the leader give up its member. An etcd also exits for causes on the learner's own machine, and a controller
with such a fault would make one healthy leader after another do so.

**Cost.** While a learner keeps failing, each member reads its database once per attempt, every 3 to 6 s.

**Test.** `test_learner_joins_beside_a_leader_with_a_superseded_record_that_etcd_cannot_load`.
