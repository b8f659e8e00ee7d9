# O09: no leader was elected after an overload had ended

**Found by** the project's starvation scenario, which was then reduced from 150 to 80 hosts, and reproduced by an independent tester (a model).

**Cause.** A VM with one record swept its table every thirtieth of the gateway's shortest timeout, whatever its traffic. With the scenario's timeouts that is
37,000 sweeps a second for 1,248 VMs. Behind the runnable agents, the controllers missed their peer timeout. The profile and the fix come from commit 967fd65.

**Fix.** A sweep finds the first expiry, and the next sweep waits for it, for at most 1 s. With the default timeouts, sweeps were never more frequent than that. The scenario has 150 hosts again.

| 260 hosts and 3,600 VMs on one CPU, one run each, side by side | Leader at the end | TCP connections established | Broken flows |
| --- | --- | --- | --- |
| 3ece287 | None | 21,950 | 15,214 |
| Before the fix | None | 23,947 | 18,616 |
| With the fix | Yes | 53,235 | 6,241 |

The reproducer's 150 hosts did not show the bug on this faster machine, even without the fix, so the larger run is the evidence.

**Cost.** With timeouts of a few seconds, a VM's demand is reevaluated up to 1 s later while it is idle.

**Not fixed.** At several times the load that a CPU can carry, some TCP flows lose every transmission until the run ends, and count as broken. The scenario's test still accepts that.

**Test.** `ShortTimeoutTest.IdleFlowCostsFewSweepsAndATimeoutStillEndsOnTime` fails without the fix.
