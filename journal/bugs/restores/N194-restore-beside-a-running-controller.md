# N194: a restore on an empty controller forgot longer timeouts while another controller ran

**Found by** an independent tester, a model, in the fix of [N162](N162-restore-after-disk-loss.md). Two controllers lost
their disks, and the third kept running. One of the two took the restore, and up to 277 of 3,000 answers for one VM reached
another. By the code, it also lacked the border members ([N100](N100-restore-skips-newer-borders.md)).

**Cause.** A border reported its timeouts and members only while no controller had its revision. The third still announced it.

**Fix.** A border also reports them while any controller announces no head, or one of an earlier epoch, and for 5 s after that.

**Limit.** A controller that lags within the current epoch gets no such report while another is current. Followers lag
briefly after every entry, so that rule would enlarge the reports of a healthy cluster.

**Cost.** N162's larger reports are also sent while a single controller runs without its log.

**Test.** `BorderReportTest.ReportsTheMembershipWhileOneControllerHasNoLog`.
