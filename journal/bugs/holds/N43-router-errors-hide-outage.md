# N43: the router's own ICMP errors hide an outage beyond it

**Found by** an independent tester, a model, that checked the fix of W05. The router lost its upstream and answered two
outbound packets a second with "net unreachable". A block was released although its peers sent every 100 ms, and 21 of
60 streams then reached another VM. If the router drops silently, the block stays leased.

**Cause.** A border takes every uplink packet whose source is not a public address as traffic from the internet, so its
uplink never looks idle.

**Fix.** ICMP errors do not count as traffic from the internet. It has no cost.

**Test.** `test_outage_beyond_a_router_that_reports_it`.
