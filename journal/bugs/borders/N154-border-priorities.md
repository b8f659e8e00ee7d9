# N154: a disconnected border kept its share beside deprioritized ones

**Found by** an independent tester, a model. One of two borders lost its underlay while the other was drained, or had no controller. Half of the flows lost
every reply for the whole cut.

**Cause.** Every condition that forwards had the same priority at the router.

**Fix.** Two more BFD sessions add two lower priorities: for a border that misses most hosts, and for one that reaches nothing. While most agents are silent,
every fourth round of echoes asks the hosts' kernel programs, so that dead agents do not look like a cut. Those answers keep no lease.

| Rejected | Why |
| --- | --- |
| Withdraw a border that reaches nothing | It does not help in a rack, and the last border would withdraw while hosts of an earlier release forward without agents. |
| One lower priority | A border that outlives most hosts would tie with a disconnected one, or a rack with a drained one. |
| Do not deprioritize an isolated border that reaches the hosts | It would miss new leases, and a drain has the same effect. |

**Cost.** `bird.conf` needs a fourth route per prefix. With the earlier files the three lower priorities are equal, as before. A deprioritized border with the
earlier files or daemon ranks as `prefer_others`, even if it is disconnected. A border answers twice as many BFD packets.

**Tests.** `RoutingStateTest.Disconnected*` and `OutageOfAllHosts*`, `KernelRoundTest`, and
`test_disconnected_border_ranks_last_while_all_agents_and_controllers_are_dead`.
