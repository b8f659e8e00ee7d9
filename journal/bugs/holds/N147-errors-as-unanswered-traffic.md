# N147: ICMP errors at a stream's end looked like an outage beyond the router

**Found by** `test_peers_that_send_through_a_router_outage_reach_no_other_vm`, which once waited in vain for a release. A border's `uplink-outage` file showed the cause.

**Cause.** A host answers each packet on a held tuple with an ICMP error. If 100 of them left after the border had last sampled its reception, it took them for
unanswered requests. In a quiet region, UDP and ICMP holds then stopped for an hour.

**Fix.** ICMP errors do not count as sent. Ignoring all packets for a moment after a reception was rejected, because it would miss an outage after which VMs send only briefly.

**Limit.** The last ACKs of 100 connections that close together can still cause that wait, which is safe and raises `BlocknatUplinkOutage`. They still count on purpose: when an outage cuts
downloads, the last ACKs are all that the VMs send, and a border without flow state cannot tell those from the ACKs of FINs. Since [N140](N140-outage-evidence-split.md), one packet from the internet at any border ends the wait.

**Cost.** One protocol check for each outbound packet in user space; its time was not measured. An outage in which hosts send only ICMP errors is not
suspected.

**Test.** `ForwarderTest.OutboundIcmpErrorAwaitsNoAnswer`. With the agent paused for 120 ms during a stream's last burst, a border suspected an outage in 6 of 6 runs before the
fix, and in 0 of 6 with it.
