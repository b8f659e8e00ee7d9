# N104: a router that had never returned a probe was trusted

**Found by** a model that compared commit 967fd65 with main. During an outage of the router, the block of a stream with a
packet every 50 ms was released, if the router filtered the probes or the borders had no Ethernet next hop.

**Cause.** In both cases the agent assumed that every address was reachable.

**Fix.** Idle timeouts still run when replies arrive without any probe, but UDP and ICMP holds and probations do not. A
border without a next hop says so, and the agent then counts its probes as lost. Only `--router-probes off`, and borders
of release 0.1.0, keep the assumption.

The checkpoint records that a probe has returned, so that evidence survives a reload, a crash and a restart
(`RestartedAgentRemembersThatTheRouterReturnsProbes`). Holds no longer depend on it.

**Cost.** Such a region releases no block that has carried UDP or ICMP until the operator permits the probes or turns
them off. `BlocknatAddressProbesFail` fires meanwhile.

**Tests.** `test_outage_of_a_router_that_never_returned_a_probe`, `HoldWaitsWhileTheRouterReturnsRepliesButNoProbe` and
`HoldWaitsWhileTheBordersHaveNoNextHopForProbes`.
