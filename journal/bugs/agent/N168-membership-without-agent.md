# N168: a change of the borders loses the packets of a host without its agent (open for an added border)

**Found by** an independent tester, a model. A border was deleted or added while an agent was paused for 8 s. Up to half of the host's flows
had no reply until the agent resumed. Since [O12](O12-paused-agent-loses-flows.md), such a host keeps its leases for up to an hour.

**Cause.** Only the agent tells the kernel program about the membership. The program kept sending to a deleted border, about which no peer sent
notices any more. It accepts no reply from an address that it does not know.

**Fixed for a deleted border.** The borders that probed it send notices about it for an hour, and revoke them if it returns. The longest gap
is now 0.2 s. That ends early if those borders restart or are deleted too.

**Cost.** For that hour, as many notices as a dead border causes: one per host every 1.7 s from each of about two borders.

**Open for an added border.** No fix was built. Delaying the membership change until every host has been heard would let a dead host
delay it, and a revocation can itself wait for that change. A known border could instead announce the new one to the kernel program, which would
then have to update its map of borders.

**Tests.** `PathMonitorTest.HostsAvoidADeletedBorderUntilItReturnsOrTheNoticesEnd`, `test_flows_of_a_paused_agent_leave_a_deleted_border`, and
`test_replies_through_a_new_border_reach_the_flows_of_a_paused_agent`, an expected failure.
