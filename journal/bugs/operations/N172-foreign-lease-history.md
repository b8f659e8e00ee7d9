# N172: another cluster's lease history answered as complete

**Found by** an independent tester, a model. `cluster init` named only `store` in its refusal. With that deleted, the
new cluster recorded nothing, and `lookup` and `changes` answered from the old history.

**Cause.** `cluster init` and `join` did not look for `history`. The recorder drops entries that precede its last one,
and still called its files current.

**Fix.** Both commands share one check, which includes `history` and names the whole data directory. A history that ends
in a later epoch than the state is not current.

**Limit.** A foreign history that an earlier release has accepted stays until the operator deletes it. The files do not
name their cluster.

**Cost.** None.

**Tests.** `test_lease_history_of_an_unknown_cluster_is_refused` and `HistoryTest.HistoryOfALaterEpochIsNotCurrent`.
