# N269: the simulator starved its own agents

**Cause.** The agents got as many CPUs as there would be processes without faults. A packed process therefore shared one CPU with eight single-host
fault targets. At the region's peak, 15 processes were confined to 12 CPUs while those of the borders were partly idle. The report showed neither.

**Fix.** Each packed process gets a CPU of its own if they all fit. Every other process may use any CPU of the borders. The report has each kind's
run-queue wait, that of its worst process, and the machine's steal time.

**Tests.** `CpuAssignmentTest`, `test_promises_hold_on_one_overloaded_cpu`.
