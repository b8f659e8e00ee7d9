# N160: a restarted border forgot the steady traffic at its first packet

**Found by** a model that read the fix of [N99](N99-upstream-outage-forgotten.md). An outage beyond the router began 0.3 s after a border had restarted, and the block of a stream
that never paused was released.

**Cause.** A new process starts as idle, so it took its first packet for a burst after a pause, which erases the evidence of steady traffic.

**Fix.** A process's first reception erases nothing.

**Cost.** After a restart, it takes a second burst to end that evidence before its hour is over.

**Test.** `UplinkMonitorTest.OutageSoonAfterARestartIsSuspected`.
