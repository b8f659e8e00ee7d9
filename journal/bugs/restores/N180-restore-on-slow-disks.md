# N180: a restore failed on slow disks

**Found by** an independent tester, a model, in the fix of [N150](N150-failed-restore-runs-later.md). With 600 ms per `fsync`, a restore stopped the
store and then failed with "no majority of the controllers has accepted the restore", although all of them ran. No release has this bug.

**Cause.** The restore gave up as soon as it heard no majority. A controller is silent while it syncs its promise, and counts as unreachable after 1 s.

**Fix.** The restore waits up to 10 s for the promises.

**Cost.** A controller that was just cut off refuses after 10 s instead of 1 s. If the partition ends before that, the restore runs, and its command succeeds.

**Test.** `test_restore_waits_for_controllers_that_save_their_promise_slowly`.
