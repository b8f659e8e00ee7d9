# N44: loss between the router and one healthy border counted as silence

**Found by** an independent tester, a model, that checked the fix of W05. The router dropped a public address's packets
on its link to one of four borders. A block was released although its peers sent every 100 ms, and 8 streams then
reached another VM.

**Cause.** The agent demanded a run of returned probes only while it knew of a failed border. Otherwise only two lost
address probes in a row stopped its clock.

**Fix.** `PartialLossMonitor` sends 12 probes per border to each address in each hold. A lost one starts a sample of up
to 16 per border, which ends as soon as every border has returned one. Six losses before that stop the address's holds,
from a quarter of a hold before the first loss.

**The first attempt** (commit ed83dd4) judged a sample by its losses alone, so an overloaded machine looked like the
fault, and it sent no further probes before the first loss, so it missed one fault in ten. It was reverted because
`test_flood_at_one_address_freezes_no_other_gateway` failed with it. That test fails without it too: in 8 of 24 runs,
six at a time on four busy CPUs.

- In five, the flood was too slow to saturate the agent, so no limit started. After 8 s, the test now starves the agent.
- In the others, replies were lost. A starved agent or border discards a queue that is 250 ms old, with the other
  tenants' replies in it, and a weak flood's limit keeps lapsing. The counters of four such runs fit that.
- On the kernel path, the release of idle blocks can also time out, with either version's programs. An overflow of the
  starved agent's socket, which stops every hold, is the likely cause.

**A wrong guess.** The probe rate first followed the host's declared gateways. A deleted VM takes its gateway's
declaration with it, so one run in four probed too slowly. An address now keeps the shortest hold that it has seen.

**Rejected.** Demanding a run without any loss, as for a failed border: with 16 borders and 1% of random loss, only one
run in 13 would succeed.

**Cost.** With 16 borders and default timeouts, one more probe a second per host and address, and 64 a second per host
during a fault.

**Short holds.** The addresses share 16 probes a second, so a hold of a few seconds could end before the fault showed:
`test_short_hold_on_a_host_with_many_addresses` failed in 5 of 10 runs. More probes would overload the borders of a large region. A hold now lasts at least
as long as its address's latest 12 probes per border have taken, plus the 3 s that confirm a fault. The budget always covers a hold of 180 s.

- Slowing the address's clock instead was rejected: one tenant's short timeouts would have stretched its neighbours' holds, and the clock's accounting would have cut off a fault's backdating.
- A restarted agent takes a deleted VM's timeouts from its table. It would otherwise probe for 180 s.
- `ReplyPathTest` expected holds of 5 s with 16 borders to end on time, after 2 probes per border. Its holds are now 15 s, with the same margins.

**Cost** of that, by the formula that `ManyAddressesTest` checks: none with default timeouts, except 1.08 instead of 1 probe a second for each address of a host with more than 14.
Otherwise `udp_timeout` plus `reuse_delay` is raised to 3 s + 0.75 s × borders × addresses (of which at most 16 count), up to 180 s. With 16 borders, that is 15 s for one address and 99 s for eight.

**Open** for a hold of 4 s or less, which `apply` warns about and a tenant cannot set: `test_hold_within_the_transit_time_on_a_host_with_many_addresses` is expected to fail.
Extending those too was tried. In `reassignment-after-release`, the hold of 3 s became 6 s, and 39% of the neighbour's connections were refused. Overload alone can delay a reply
for such a hold's whole length, so it keeps its speed.

**Limits.** A probation is not extended, and an ICMP hold only as much as a UDP hold, so either can have fewer probes. With 16 borders, the default ICMP hold has 8 per border.

A fault that is much shorter than a hold may be missed. It cannot be known, like any single lost packet: nothing shows a loss between two probes.

**Restarts.** A restarted agent began its sample anew, and a hold could end before it had found the fault again. The checkpoint now has the path that the agent is
[repeating](N131-partial-share-loss.md) (`RestartedAgentKeepsWatchingALostPath`), at the cost of one more checkpoint for each confirmed fault.

**Tests.** `test_router_drops_the_replies_toward_one_border`, `test_short_hold_on_a_host_with_many_addresses`, `ReplyPathTest` and `ManyAddressesTest`.
