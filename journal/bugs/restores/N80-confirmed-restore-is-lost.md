# N80: a confirmed restore was lost when its controller crashed

**Found by** an independent tester, a model, who killed the controller within 0.4 s of `backup restore`. The other two cold
started from their old logs, and the returning controller replaced the restored log with theirs.

**Cause.** The request was answered once the restored log was on one disk. The peers know of an override only from the live
status of its controller.

**Fix.** A restore or forced cold start is answered once a majority votes in the new epoch. A restore fails if another
controller's log has seeded that epoch.

**Rejected.** Waiting for the published `RevokeAll`: with a bare majority that needs borders, which may be started only afterwards.

**Cost.** The command takes as long as the cold start, and fails after the client's 60 s although the cold start may still finish.

**Test.** `test_restore_survives_the_loss_of_the_controller_that_confirmed_it`.
