# H03: flow limits come from old counts

**Found by** a model's review of the code and an independent tester, a model. A VM that was declared on a full host stayed refused after the
host had emptied, and two busy VMs reached 50,814 flows with `--max-flows 40000`.

**Cause.** A VM's limit was computed only at its own evaluation, which an idle VM never has, and each VM could use nearly all free flows.

**Fix.** When any VM's count or the number of VMs changes, all limits are computed again. A VM may add only its equal part of the free
flows, and signals the agent when it has used half. Its final share is the same.

**Cost.** One pass over the host's VMs per timer callback in which a count has changed. While the agent is dead or stalled, a VM can
add only that part. Each VM may take the last free flow, so simultaneous ones can exceed the limit by one flow each.

**Tests.** `LimitTest.VmThatWasDeclaredOnAFullHostConnectsOnceTheHostHasRoom`, `VmsThatOpenFlowsInTurnStayWithinTheHostsLimit`.
