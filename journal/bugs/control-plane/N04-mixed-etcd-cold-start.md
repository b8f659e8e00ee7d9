# N04: a cold start during the move from etcd 3.4 to 3.5 left the store without a quorum

**Found by** an independent tester (a model). One of three controllers ran etcd 3.5, and it seeded after all had crashed.

**Cause.** The seed's one-member cluster raises etcd's cluster version to 3.5, and learners with 3.4 then exit. No data is
lost, and the store resumes once a majority runs 3.5.

**Fix.** etcd does not raise the version while that of any member is unknown. A seed with 3.5 therefore starts with a learner that
never runs. The first controller that joins removes it, as it does any abandoned learner, and takes its place.

**Rejected.** Preferring the older etcd as the seed covers only equal logs, and each read is a Raft entry. Sending the keys to the
controller with the oldest etcd would change who may seed.

**Limit.** etcd compares the versions every 4 s. It still raises the version if that falls between the removal and the addition, or
while only members with 3.5 have joined, which is a minority only with five controllers. A restart of the seed's controller repeats the cold start.

**Cost.** Each cold start runs `etcd --version`, which takes about 30 ms.

**Test.** `test_older_etcd_joins_a_seed_with_a_newer_one` needs `ETCD_35`, and is skipped without it.
