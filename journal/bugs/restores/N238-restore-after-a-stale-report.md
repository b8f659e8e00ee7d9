# N238: a stale border's first report ended the wait of a restore

**Found by** an independent tester, a model, in the fixes of [N199](N199-restore-before-border-reports.md) and [N236](N236-restore-with-a-stale-border.md). One border had been down
while `udp_timeout` was raised, and could not catch up. The controllers started with empty disks, the current border 1 s later, and the restore was sent at once. 21 to 275 of 3,000 answers
for one VM reached another, in 4 of 4 runs.

**Cause.** A controller waited 3 s after its start only while no border had reported.

**Fix.** A controller without a state of its own always waits those 3 s.

**Limit.** A border or peer that reports later still does not count, so start them before the restore.

**Cost.** Such a restore takes up to 3 s longer.

**Test.** `ControllerThatStartsWithoutTheStateAwaitsABordersReport` required the old rule. It now expects a refusal after the first report, and fails without the fix.
