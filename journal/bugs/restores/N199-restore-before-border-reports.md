# N199: a restore forgot longer timeouts if it preceded the borders' first report

**Found by** an independent tester, a model, in the fixes of [N162](N162-restore-after-disk-loss.md) and
[N194](N194-restore-beside-a-running-controller.md). Controllers started with empty disks. The restore followed at once, or while the borders were
down and the third controller ran with the state. Up to 262 of 3,000 answers for one VM reached another.

**Cause.** The controller that took the restore used its own state and the reports that had arrived. It neither waited for one nor considered its peers.

**Fix.** It answers 503 while a peer has revealed a later epoch than it and its borders know. Without any state, it also does so for 3 s after its start. The
CLI then retries, and tries the other controllers. The one with the latest epoch always accepts.

**Limit.** A log that no running controller has loaded does not count. By the code, that is the case if the third controller restarts too, and no border reports.

**Cost.** A restore can take 3 s longer. With `--server` and no border, it must name a controller that has the state.

**Tests.** `RestoreRouteTest.ControllerWithoutTheStateDefersToAPeerThatHasIt` and `ControllerThatStartsWithoutTheStateAwaitsABordersReport` fail without the fix.
