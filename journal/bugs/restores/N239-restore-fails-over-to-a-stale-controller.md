# N239: the wait of a restore sent the CLI to a stale controller

**Found by** an independent tester, a model, as a regression from [N238](N238-restore-after-a-stale-report.md). One controller was partitioned while `udp_timeout` was raised. The other two
restarted with empty disks, and the restore followed 1.5 s later. In 4 of 5 runs, 58 to 174 of 3,000 answers for one VM reached another.

**Cause.** The CLI tries the next controller after a 503. The stale one had a state of its own, and accepted at once.

**Fix.** That 503 has a `Retry-After` header, with which the CLI stays with the same controller. A controller that has just started also defers to no peer yet.

**Limit.** A stale controller that is asked first, or by a CLI of an earlier release, still accepts if no current border reaches it.

**Cost.** A restore that must go to a peer waits for those 3 s too.

**Test.** `ControllerThatHasJustStartedSendsNoClientToAPeer` covers the controller. Only the tester's script covers the CLI: it passed 4 of 4 runs with the fix.
