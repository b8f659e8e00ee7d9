# N236: a stale border's report let an empty controller accept a restore

**Found by** an independent tester, a model, in the fix of [N199](N199-restore-before-border-reports.md). Two controllers lost their disks, and the third ran with the state. The only
running border had been down while `udp_timeout` was raised, and could not reach the third controller. After a restore, 56 to 247 of 3,000 answers for one VM reached another.

**Cause.** A controller deferred only to a peer with a later epoch than its borders had. The stale border had the same epoch.

**Fix.** A controller that lacks a peer's epoch defers to it unless a border has reported that peer's revision or a later one. The controller with the latest epoch still always accepts.

**Wrong guess.** Without the partition, the border catches up from the third controller, and nothing is lost.

**Limit.** If the only controller with the state cannot write its disk, the restore fails with "the new epoch could not be saved". It succeeds once that controller is stopped, but then
keeps the longer timeouts only if a border with the state runs.

**Cost.** In this case too, `--server` must name a controller that has the state.

**Test.** `RestoreRouteTest.ControllerWithAStaleBordersStateDefersToAPeer` fails without the fix.
