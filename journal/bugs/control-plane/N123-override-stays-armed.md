# N123: a completed forced cold start stayed armed, and later discarded confirmed writes

**Found by** an independent tester, a model, who sent `force-cold-start` to a controller whose member could not rejoin. The other
two completed it. The next restart of a controller was forced again. After a partition, the requester overruled the majority from
its old log.

**Cause.** Only the requester's own vote cleared its request, and the majority was checked only when the request arrived.

**Fix.** The request ends once any controller has a quorum in its epoch or a later one, when the restored log cannot be saved, or after
60 s. A peer ignores a request from an epoch before that of its log. A forced seed is proposed and adopted only beside a majority.

**Cost.** An override that cannot seed within 60 s must be repeated.

**Tests.** `RecoveryCoreTest.OverrideEndsOnce...`, `OverrideWaitsForAMajorityAndExpires` and `IgnoresAnOverrideOfAnEpochBeforeItsLog`.
