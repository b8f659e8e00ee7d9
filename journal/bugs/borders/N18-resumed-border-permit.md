# N18: a resumed border forwarded packets of a fenced lease

**Found by** a code review and reproduced by an independent tester (both models). A border was paused until a fence had skipped it. When it resumed, 1 to 3 datagrams of the old lease passed, in 3 of 4 runs.

**Cause.** The first buffered update renewed the kernel program's permit, with the flag from before the pause and a new clock reading.

**Fix.** The program's permit ends at most 3 s after the border's own, wherever the process is paused. The fence's wait already covers those 3 s. It has no cost.

**Test.** `BorderProgramTest.ResumedDaemonDoesNotExtendAPermitThatExpiredDuringItsPause`. The reproducer, which is a race, passes (one run).
