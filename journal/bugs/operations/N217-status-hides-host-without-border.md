# N217: `status` said healthy while a host reached no border

**Found by** an independent tester, a model, that removed a host's route to the borders, or mistyped its `underlay`. All connections of its VMs timed out, and `status` had no alert (AP12).

**Cause.** `healthy` counted only the hosts' connections to the controllers.

**Fix.** An agent sets `lacks_border` in its third report of statistics in a row without a reply from a forwarding border. `status` then has the outage `HostWithoutBorder`, if the host is connected and has VMs, and
some border forwards. Once a border answers, the next heartbeat carries new statistics.

**Rejected.** `reaches_forwarding_border` is false for agents that lack the field, and after a stall of 3 s. The borders' lists of the hosts that they hear would miss a loss toward the host.

**Cost.** The alert takes 10 to 20 s, and older agents never cause it. It can outlast a restart of the agent by 5 s, and appears for about a second when the first border returns after all have failed. `status` reads one field of each host's statistics.

**Tests.** `test_status_names_a_host_that_reaches_no_border` fails without the fix. `IdleHostLacksABorderOnlyWhileAllStaySilent` and `HostIsNamedOnlyWhileItReportsThatItLacksAForwardingBorder` cover false alerts.
