# N256: a guest could not ping its gateway

**Cause.** An echo request to `next_hop` was a new flow to a link-local or private address, and was refused as `forbidden_destination`. Gateway
monitors reported the uplink as down, and `diagnose` reported the refusals as an error.

**Fix.** The translator answers it, after the check of the source address and before that of the TTL. It needs no port, and creates no flow.

**Limit.** All ICMP goes through the daemon, so the gateway answers no ping while the agent is down, although TCP and UDP continue.

**Tests.** `GatewayEchoTest`, and `tests/cluster/flows/test_gateway_echo.py`, which failed on both packet paths without the fix.
