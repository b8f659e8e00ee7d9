# N167: a backup with an epoch ahead of the clock could not be restored

**Found by** an independent tester, a model. The old cluster had once taken its epoch from a clock that was a day ahead.
The restore into a new cluster exited with 0, and no controller led again.

**Cause.** The forced epoch came from the local promise and the wall clock only, so the restored log's head was ahead of
the store's epoch.

**Fix.** The forced epoch also exceeds the restored log's.

**Cost.** None.

**Tests.** `RecoveryCoreTest.OverrideExceedsTheEpochOfTheRestoredLog`.
