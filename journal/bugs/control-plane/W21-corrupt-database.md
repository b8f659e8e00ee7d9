# W21: one flipped bit destroyed all three copies of the log

**Found by** an independent tester (a model), who flipped a bit in one controller's etcd database and restarted all three.
That controller seeded, the others copied its database and deleted their own, and no leader could load the log.

**Cause.** Only the write-ahead log has checksums. Nothing verified the database before it replaced the other copies.

**Fix.** A seed reads its whole database and verifies the metadata, the checkpoint's hash and the hash chain before it is
ready. If that fails, its disk counts as empty, and the next freshest log seeds. A learner does the same before it adopts
its directory, because a running leader's database can be corrupt too. It then counts the failure in its recovery status,
the other members verify their own copies, and the corrupt one rejoins.

The mark is kept in memory only. A durable one would disqualify all three logs for good if the verifier were ever wrong,
as after a downgrade from a later entry format.

**Cost.** Each cold start and each rejoin reads the log once more. The names of the borders have no hash: they are only
parsed, and the next leader rewrites them.

**Tests.** `test_corrupt_database_of_the_freshest_log_replaces_no_intact_copy` and
`test_corrupt_database_of_the_leader_replaces_no_intact_copy`.
