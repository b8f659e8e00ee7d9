# N54: one flipped bit in the forced epoch revokes every block

**Found by** an independent tester, a model, who flipped a bit of `v1/forced_epoch` in the freshest controller's database
and restarted all three. That copy replaced the two intact ones, every flow ended, and no tenant could connect.

**Cause.** The verification of [W21](W21-corrupt-database.md) accepts any forced epoch up to the current one. The key
has no hash, and the next leader takes a value above the last `RevokeAll` for a forced cold start.

**Fix.** Every stored field is now covered:

- The key `v1/epoch_start` repeats the forced epoch and the first head of an epoch. Each seed and restore writes it. It names its
  epoch, so it is ignored after an earlier release has begun another. The forced epoch of such a log may neither exceed the
  log's epoch nor be a power of two, which is what one flip makes of zero.
- The border names, from which a cold start computes its quorum, have a hash in the same value.
- Numbers must be in lower case. A flip to upper case passed, and transactions compare the head's bytes.
- `store/state` has a checksum. A flip could lower the promised epoch. The checksum is a first value of `format_version`, which
  earlier releases drop when they rewrite the file. They would keep an unknown field, which would then be stale.
- Without `store/state`, the directory `data-1` was taken for an interrupted bootstrap and deleted. It now stays unless its epoch
  is that of the bootstrap.

**Rejected.** A lower bound from the time: after a forced start with an unset clock, it would disqualify every copy.

**Limit.** Until its first cold start with this release, a log that was once forced can have an undetected flip that raises its forced
epoch to at most its own epoch.

**Cost.** One more etcd write in a cold start.

**Tests.** `stored_fields_test.cpp` flips every bit. `test_corrupt_forced_epoch_...` in `test_corrupt_database.py` run real controllers.
