# N218: `diagnose vm` found no problem while every connection of the VM failed

**Found by** an independent tester, a model, in two cases that break AP14: a guest that had connected changed its address, and the router dropped an announced public address.

**Cause.** The agent ignored the guest's ARP requests without a trace, so no IP packet followed that it could count. The severity depended on whether the VM had ever had a flow. The results of the address probes were only in a metric.

**Fix.** The agent dates the last packet, or ARP request for the next hop, from an undeclared address, and `wrong_source_address` is an error for a minute after it. Only requests from the guest's known MAC address count.
The error `address_unreachable` names each address of the VM's gateway whose last ten probes from its host were lost.

**Limits.** An agent that has never had a probe returned reports no address, because the router may drop the probes alone. Only `BlocknatAddressProbesFail` shows that.
Every VM of the gateway on that host gets the finding, even if its own blocks are on another address.

**Cost.** A single packet from an undeclared address is now an error for a minute. Older agents report neither case.

**Tests.** `test_diagnose_names_a_guest_that_has_changed_its_address` and `test_diagnose_names_an_address_that_the_router_drops` fail without the fix.
