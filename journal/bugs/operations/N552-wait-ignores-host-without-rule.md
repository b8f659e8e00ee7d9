# N552: `--wait` succeeded while a host forwarded without a new rule

**Found by** an independent tester, a model. With one agent dead and its kernel program forwarding, `apply --wait` of a region-wide
rule succeeded at once, and that host's VMs kept connecting to the denied destination.

**Cause.** A change of the settings, a gateway or a tenant awaited only connected hosts.

**Fix.** A request that states destination rules, tenants or VM limits also awaits a disconnected host that lacks the current
configuration, until its leases are fenced. It does not depend on a difference, because a client repeats a request that timed out.

**Cost.** Such a request can time out for `host_timeout` after a host dies.

**Test.** `test_restriction_waits_for_a_disconnected_host_with_leases`.
