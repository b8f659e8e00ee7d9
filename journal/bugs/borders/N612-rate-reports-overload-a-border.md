# N612: the hosts' rate reports kept a border congested

**Symptom.** In the runs of [N611](N611-slow-path-refuses-the-region.md), the first worker of the congested border used 0.7 cores and the others 0.15, even at a tenth of the traffic.

**Cause.** Every host reported to it 20 times a second, and that worker answered each report: 60,000 a second with 3,000 hosts, and 200,000 with 10,000.

**Fix.** The answer makes a host skip one report for each 500 reporting hosts, and at most seven, so that its limit outlasts one lost answer. That is at most 10,000 reports a second up to 4,000 hosts, and 25,000 with 10,000.

**Cost.** With over 500 busy hosts, a new limit takes up to 400 ms to reach all, so it probably falls further than necessary. This was not measured, and neither was the gain without the fix of N611.

**Tests.** `FlowRateLimitsTest.ManyHostsTakeTurnsToReport` and `BorderLimitsTest.SkipsAsManyReportsAsTheBorderRequests`.
