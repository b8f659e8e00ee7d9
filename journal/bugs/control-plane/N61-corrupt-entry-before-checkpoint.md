# N61: a corrupt entry before the checkpoint disqualifies a complete log

**Found by** an independent tester, a model, who flipped a bit in such an entry of a lone controller. Before the fix of
[W21](W21-corrupt-database.md) it started with all its data. Then it never started, not even with `force-cold-start`.

**Cause.** `verify_log` also required the 256 entries that are retained before the checkpoint, which the state does not need.

**Fix.** If only those entries fail, the seed trims them, so that readers load the checkpoint and learners get an intact copy.

**Rejected.** Skipping their verification: a lagging reader would get the corrupt entry.

**Cost.** A seed that fails its verification reads its database twice more.

**Test.** `test_lone_controller_starts_with_a_corrupt_entry_before_its_checkpoint`.
