# Independent audit

**Problem.** Every other checker was written with the code that it checks.
[tests/audit](../../tests/audit/README.md) was written by a model that had read only the manual.

## Choices

- **Captures, not sockets.** A kernel discards most misdelivered packets, so P1 is checked on a capture
  of each VM's interface. Socket results decide only refusals, resets and payloads.
- **Bounds that no delay can falsify.** A reuse is measured from the old flow's last departure from its
  VM to the new flow's first arrival at the server. Delays only lengthen that, so there is no tolerance.
- **A small pool.** First guess: declaring 988 idle VMs fills it. Their floors were only reserved, so
  grants still came from all 1,008 blocks, and no block changed hosts in three runs. With those VMs
  attached, 1 to 14 blocks change hosts in a 45 s run, and 1,200 to 2,900 tuples change VMs.

## False alarms

| Symptom | Evidence | Change |
| --- | --- | --- |
| 2 to 12 s of "lost" replies, first during a one-way partition of a border | The server capture showed the audit's own server answering 3 s late. The control flow missed it, because it measured gaps and not delay. | The server drains its sockets, and the control flow measures delay. |
| 2.6 s lost after all borders were down | The interval ended with a TCP retransmission that was answered. | Only unanswered requests count. |
| Corrupt payloads | An intact, very late reply to an earlier flow had another size. | The size is compared only for a flow's own replies. |
| Refusals below the floor for 10 s after an address swap | The leader changed during the quarantine. | The exemption extends over faults that come before the VM has a block again. |
| 2.3 to 3.6 s lost in three clusters in the same second, in one before any fault | Load average 104, and 390 ms for a packet to cross the NAT. The control client had a higher priority than the daemons. | The audit records the daemons' run queue delays. |
| No leader for 60 s | Load average 244 on 16 CPUs; daemons waited up to 7.8 s for a CPU. Running all audit processes at nice -10 had made it worse. | Only the server has a higher priority. |
| A run with no refusal | Starved clients opened one flow per wake-up, and never exhausted the pool. | Clients make up for 200 ms of missed flows. |

## Review of three changes to the deterministic simulation

| Commit | Verdict |
| --- | --- |
| 6477a00 | It excluded a case that the failure model covers: an empty controller disk together with an empty border disk. Both tiers then wait, so P5's 10 s does not hold and the override ends every flow. No safety failure was hidden. The exclusion is removed, as is the older limit of one empty disk per tier: 8,000 seeds pass. |
| 717241a | The override could mask a deadlock, but its condition is computed from the disks and not from the cores' own verdict, and the checks for lost commits and misdelivery stay on. It exempts P4. Of 414 overrides in those seeds, 395 had an empty border disk; the other 19 were in regions of two borders. |
| 6106dbb | Sound. The lease check became stricter, since it had recorded no lease after a forced cold start. The borders' own membership is the one that S9 uses. |

Still not simulated: several old disks in a tier beside a running quorum, and a majority of empty
controller disks.

## Findings

- The manual said that a cold start is "exact with any number of empty disks". It is safe, but may need
  an operator. The page now gives the smallest such case.
- The limit on late packets could be read as a timeout plus `reuse_delay` after the server's last
  packet. A packet reached another VM 2.3 s after the previous late one, with both set to 2 s. That is
  S10 as designed, and the page now says so. It also says that packets do not extend a quarantine, which
  follows from S7.

## Results

On a shared machine, the 8 fixed runs passed with 117,000 flows. Random seeds 1 to 6 each passed 10
rounds on both packet paths, at different stages of the changes above and before the last. In the
runs without a stall, the longest loss outside the false alarms was 1.4 s.

An address swap took 10 s to commit while the first controller in the CLI's context was
cut off from the other nodes. The cause is in [api-and-manifests.md](../decisions/api-and-manifests.md#two-late-diagnoses).

## Review of the checker

The checker changed after failing runs, so a second model compared it with P1 to P5.

**Verdict.** No change weakened the checks of P1 to P3. One opened a gap in P4, now closed. The time
limits of P4 and P5 are checked less strictly than they are promised, but none of 12 rechecked records
(the 8 fixed runs and 4 random ones) needed the stall, idle or late-packet exemption to pass.

**The gap.** Once `check_refusals` counted only SYNs as attempts, a TCP flow that got its SYN-ACK and
nothing more passed every check. `check_flow_survival` now applies the 2 s to it. The 12 records still pass.

| Exemption | What it could hide | In the 12 records |
| --- | --- | --- |
| Stalls have no upper bound, and one thread's wait is subtracted for all flows and borders. | Any delay on an overloaded machine, or one that a daemon causes by using up the CPUs. | Stalls cover 6 to 61% of a run. Without the exemption, the longest loss is 0.43 s and the longest convergence 4.5 s. |
| A UDP or ICMP flow is exempt once its client has been idle for 1.5 s. | Any later loss of that flow. | All pass without it. |
| An outage of all borders ends, and the 10 s start, when the first border is ready. A host fault likewise lasts until the agent is ready. | A cold start of up to 60 s passes P4 and P5. | Four outages of 0.8 to 2.5 s. |
| The late-packet limit counts from the VM's last packet, not from the last inbound one. | A hold that is not restarted during a fault: `check_hold_restart` covers only fault-free time. | No VM received another VM's payload. |
| A flow that starts during its host's fault, its VM's move or an address swap, or up to 2 s later, is exempt until it ends. | Silent drops in place of refusals on a partitioned or just restarted host. | Not measured. |
| Convergence is a border's first matching table after a repair. | A table that diverges again. | Not measured. |
| A lease that leaves a controller's map counts as released. | A lost lease commit, unless its ID or block is reused early or a marker write is lost with it. | Not measured. |
| A TCP loss ends at the last unanswered retransmission. | Up to half of a loss that affects only TCP. | Not measured. |

The longer exemption in `check_floors` concerns floors and not P1 to P5: those refusals are explicit.

## Second audit: reserved ports, overload and relays

Another model, again from the manual alone, extended the audit after the kernel began to open flows.

**The audit did not cover that feature.** Every audited gateway had `flow_log`, which disables reserved
ports, and all flows had one destination. The path `on` now logs one gateway and fails unless the kernel
opens flows. The former configuration is the path `logged`. The documented command for random schedules
had also stopped working, on an import.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| A flood of unsolicited datagrams silenced a running agent, which was then revoked. | With 3% of a core, it logged stalls of up to 4.7 s while it discarded its queue. All its flows were reset in 3 of 3 runs. | Fixed: arrivals are dropped during a discard, and the receive buffer stays small while the flood lasts. |
| After a pause, the fast path's agent forwarded 64 packets that were queued during it. | Requests up to 10.9 s old, in 3 of 4 random schedules. | Fixed. |
| Growth of the kernel's flow table dropped packets without counting them. | 17 or 18 consecutive requests, in 3 of 5 runs with 200 in flight. | Reduced by draining the ring after the detach. Afterwards, 1 of 8 runs on a saturated machine lost 28. |
| A paused agent's flows stay on a border that fails. | Seed 13: 2 of 12 UDP flows lost every request until the resume. | A limit of the fast path. `check_paused_forwarding` now excludes the time of such a border fault. |
| A batch that an agent has already read is late by the whole stall. | Two replies 5.15 s old, at the right VM. | The manual now says so. Ten pauses of a border inside its own code caused no misdelivery. |

A separate experiment, not kept, raced three VMs of one host to the same 40 to 400,000 destinations
through pauses and reloads. Of 1.3 million flows, the kernel opened 342,000. Tuples changed VMs 307,000
times, after at least 3.07 s, against a limit of 3 s.

### Mistakes in the new tests

| Symptom | Evidence | Change |
| --- | --- | --- |
| An "overloaded" agent was revoked. | At nice 15 on a busy machine it got no CPU for 3 s, which is a pause. | SIGSTOP and SIGCONT give it 1 ms in every 50. The revocation remained, and was the first finding. |
| A VM used its old address after `apply --wait`. | Its agent was paused, and `--wait` covers only connected hosts. | The swap ends when that host has applied it. `check_address_moves` now checks directly that two gateways never overlap. |
| Eight flows exceeded a lowered `max_ports_per_vm`. | The flow log had them 0.55 s before the change. Their first SYNs were lost, and the check dated them by the retransmission. | A flow dates from its first packet on the VM's interface. |
| Connections of a flooded host timed out. | The server had answered all 280, and the replies were lost inbound. The 24 on other hosts were in a run that was 88% stalled. | The 2 s per flow exclude the flood, on that host only. No flow may end, and the host must deliver some reply in any 2 s. |

### Results on 4dbe3b7

The 12 fixed runs, and seeds 1 and 13 on all five paths, ran at once on one machine: 819,000 flows, and
134,000 tuples that changed VMs. Nineteen runs passed. The records of the other three pass with the two
changes above, to `check_port_limit` and `check_paused_forwarding`. Outside the excluded intervals, the
longest loss was 0.52 s and the longest convergence 0.87 s. Stalls covered 875 s, so these runs say less
about time limits than about safety.

One of 3.0 million delivered packets reached another VM, under the documented limit on late packets. Its
host had been killed, and the server kept sending for 8 s, throughout the block's 4 s quarantine.

## Third audit: streams that never pause

A third model, again from the manual alone, made the case above reproducible and narrowed the exemptions.

**Reproducing it.** The first schedule failed only for a restarted agent. The blocks of the silent host were granted
ahead of need, so their holder saw a stray packet before it used the tuple. With the pool already exhausted, and
0.6 s between packets instead of 0.25 s, both cases failed on both paths, with about 1,000 misdelivered packets a run.
A schedule cannot find the same fault after an address move, because a grant starts at a random block. Hence
`test_address_transfer.py`, whose second VM takes every port.

| A stream reached another VM after | Datagrams |
| --- | --- |
| An address moved to another tenant, with no failure. The streams kept the holder from releasing, so it was revoked. | 9,000 to 14,000 in this and three related cases |
| With probation: the address moved to a gateway whose `reuse_delay` was below the stream's interval. | 10,346 |
| With probation: a flooded agent dropped the streams for 10 s, so their holds expired and it released the blocks. | 100 |
| With probation: a backup that lacked the address was restored. | 18,152 |
| With probation: it ended while no border had the lease (found by another model). | 1,010 |

All are fixed. No stream leaked after a VM's deletion or move, a handover, a pause, a partition, a second revocation, a stale border,
an outage of all borders or uplinks, a restart of all controllers, or through a border that could not reach the holder.

### Narrowed exemptions

Each row has a planted violation in `test_checks.py`.

| Check | Exempt before | Exempt now |
| --- | --- | --- |
| `check_delivery` | Any packet 4 s after its VM's last one | Only after the server was silent on that tuple for `reuse_delay` |
| `check_paused_forwarding` | Every flow during any border fault | Flows whose requests or replies used that border, by a capture on the router |
| `check_transit_time` | A pause of any host or border | A pause of the packet's own host or border |
| `check_refusals` | A flooded host; any flow that started during its host's fault | A flood only if a request reached the server; a fault only while it lasts |
| `check_flow_survival` | A flooded host; a flow for ever after its host's fault or an idle client | Flows outside the fast path; until the flow's next reply |
| Stalls | Any daemon's, for all flows and borders | Those of the flow's host and the borders; for convergence, of that border |
| `check_convergence` | The time until a restarted node was ready; any later divergence | Neither the start-up, nor a divergence at the end of the run |
| `check_floors` | Every later round, so a VM that never got a block again passed | Only rounds with a fault of a controller or border |
| `check_lease_ends` (new) | Any lease that left the map | One whose flows and holds had expired |
| `check_flow_log` | Flows before the crash of any host | Before the crash of their own |

Another model found the new `check_delivery` weaker for a flow with two public endpoints: silence on the old one
exempted a packet to the new one. It now judges the tuple to which the packet was sent.

### Remaining exemptions

| Exemption | What it could hide | Why it stays |
| --- | --- | --- |
| Stalls have no upper bound. | A delay on an overloaded machine. | A bound would test the machine. The report gives `stall_ms`. |
| A TCP loss ends at the last unanswered retransmission. | Up to half of a loss that affects only TCP. | No packet shows when the loss ended. |
| An outage of all borders lasts until one is ready. | Lost replies during a start of up to 10 s. | P4 excludes it. |
| A host's connections may time out while it is dead, paused or cut off. | A silent drop on a partitioned host. | It has blocks, so P5 promises no refusal. |
| A table may diverge between its convergence and the end of the run. | A transient divergence. | The next round starts at once. Its effect would be lost replies. |
| A flow outside the fast path has no time limit if it matches a flood limit, or if its agent has 2% of a core. | Seconds without a reply in that flow. | The manual documents the first. Such an agent also loses replies without a flood. |
| `check_flood_limits` permits 10% of loss, and skips a handover and any border that discarded packets. | A small loss beside a flood. | The 2 s per flow still apply to those replies. |

## Final audit on a102ed5

The extended audit had 133 passes and 3 failures. Seeds 51 and 52 passed on all five paths. A model that wrote neither
the product nor these tests judged the failures. **Verdict: none breaks a promise.**

**A restored backup (1 failure).** The test's VM got `ENETUNREACH` while the development cluster recreated its interface.
The test now ignores that error, and passes. It is as strict: the server must still see the next tenant on a quarter
of the silent ports and on no streamed port, and that VM must receive nothing.

**A flooded agent (2 failures).** In `streams_during_packet_loss`, an agent with 2% of a core delivered no echo reply for
3.26 s (`on`) and 2.43 s (`off`), and `check_overloaded_agents` required one in any 2 s. For 1.2 and 1.5 s it also
handled no echo request, which matches the first discard of a full queue ([region-peak.md](../measurements/region-peak.md)). It then forwarded
hundreds of requests a second, but lost at least 89% of their replies. No established flow ended, and no lease was revoked.

The loss is real, but that limit was the audit's own. P4 covers faults of borders and controllers, and the manual says that
a flood loses packets outside the fast path, with no bound. A bound would need a queue per tenant.
Six further runs of each version, side by side, show no regression, although six cannot exclude a small one:

| Programs | Longest interval without an echo reply in each run, with stalls |
| --- | --- |
| Before the third audit's fixes | 0.66, 1.10, 1.23, 1.38, 1.58, 1.98 s |
| a102ed5 | 0.68, 0.91, 0.94, 1.66, 1.82, 2.32 s |

The check was written for the second audit's livelock, and now tests that directly: the agent must forward or refuse an
echo request in any 2 s, and deliver an echo reply after the first 2 s. That is weaker for replies, and adds a condition
for requests. The schedule, flood and seed are unchanged. Each condition has a planted violation, and an agent from before
the livelock's fix violates both, with 6.77 s of silence. The two failed records and the six runs of a102ed5 pass every check.
The [fourth audit](#fourth-audit-two-loosened-tests-and-flood-limits) reverted this change and the next.

## A coverage assertion that depended on random grants

The whole extended audit then ran again: 137 passed, and `streams_after_kill` failed on the kernel path. Its record kept
every promise, but no later UDP flow to the streaming peer used either of the two blocks with the dead host's UDP streams,
so the test's coverage assertion failed. The test now runs the same schedule up to three times, until each host and
protocol has been covered. A violation in any run fails it at once, and so does missing coverage after the last.
A second model checked the change. Programs from before the probation still fail in the first run, with 220 and 398
misdelivered packets on the two paths.

## An intermittent traceroute failure

`test_traceroute_shows_every_hop` failed once in CI, with no answer from the border's hop. It reproduced in 4 of 90 traceroutes
on new clusters, on both packet paths, and one of the three borders never appeared as that hop. With one border it failed 6 times
of 6, which ruled out the first guess, the kernel's ICMP rate limit.

The development cluster sends a border kernel's own ICMP errors to the router. If the router hashes one back to the same border,
that kernel drops it for its local source address. "Fragmentation needed" takes the same route. With `accept_local` on the uplink,
120 of 120 traceroutes showed the hop. A border with the shipped BIRD configuration routes such errors straight to its TUN device
and was not affected. Both set-ups now have a test that does not depend on the hash.

## Fourth audit: two loosened tests, and flood limits

Another model, from the manual alone, removed the retry of `streams_after_kill` and restored the echo condition.

**Coverage by construction.** The reserve and unused floors leave some of the 20 blocks idle, so no demand forces a
given block back into use. The schedule keeps its traffic and faults, and adds a gateway whose 63 blocks are all floors.
The VMs that replace those of the killed hosts can get only the revoked blocks. Coverage held in 14 of 14 runs.
Without probation, 4 of 4 runs failed, with at least 1,629 misdelivered packets for each host and protocol of that
gateway. In one of them, the original gateway showed no misdelivery for `host-2`.

**The echo condition** (a reply in any 2 s, with 2% of a core) held in 12 of 12 runs on fdbad80 and 12 of 12 on 2b2d4db.
On the latter, the longest gap was 0.95 s in `degradation` and 1.90 s in `streams_during_packet_loss`, a thin margin.

| Finding | Evidence | Outcome |
| --- | --- | --- |
| Limits started late or never, and opened again during a flood. | Other ports lost 26 to 71% of their replies. | Fixed. |
| A reload dropped the limits. | Other flows lost 2.1 s. | Fixed. |
| A border discarded recent packets as stalled. | 4 to 5% at about 115,000 packets/s. | Changed in d7c7bce. |
| A flood through a user-space border loses other hosts' replies. | On 2b2d4db, 29 to 43% through that border, and connections that time out. | Open. It fails `check_refusals` in the extended audit. |
| A restarted agent appended to a partial line of the flow log. | Seen once. | Fixed. |
| Attaching a VM blocked the agent for 1.8 s. | Seen once, on a busy machine. Its neighbours lost 3.1 s of echo replies. | Open. The cause is not known. |

Without the pause of holds and probations under loss, 4 of 5 completed runs of the two stream schedules failed P1.
No run of the real programs did.

| Flood schedules | Agent's share | Passed | Failures |
| --- | --- | --- | --- |
| fdbad80, five paths | 6 ms of wall time per 50 ms stop | 12 of 20 | 6 on loss; 2 without an echo flow |
| 94b8e40, three paths | 6 ms of CPU time | 9 of 12 | 1 on a border's loss; 1 without an echo flow; 1 without a limit |
| aa6b7de, two paths | 4 ms of CPU time | 8 of 8 | |
| 2b2d4db, five paths, four clusters at once | 4 ms | 15 of 20 | 3 on timeouts behind user-space borders; 2 on the lost share |
| 2b2d4db, `floods` on two paths, one at a time | 4 ms | 1 of 2 | A border's loss |

**Mistakes in the new tests.** A per-reply limit does not suit an agent with 2% of a core, which lost up to 6% without
any flood. A window of 6 ms gave it under 5% of a core on a busy machine, so the window is now CPU time. A restarted
`host-1` could have no block, refused every echo request and so had no reply to deliver; that schedule now uses `host-2`.

## The audit after the last fix

On 07bb99b, which added a border's fair dropping ([inbound-floods.md](../decisions/inbound-floods.md)), each of these ran once on an otherwise idle machine:

| Run | Result |
| --- | --- |
| The extended audit | 163 of 163 passed |
| Random schedules, seeds 61 and 62 on five packet paths | 10 of 10 passed |
| Three flood schedules on the two mixed paths | 6 of 6 passed; 80 of 23,088 replies beside a flood were lost |

After one more fix (e3d16c0), the extended audit passed 161 of 161, and the six mixed flood runs passed without the exemption
for a discarding border. Seed 64 passed on five paths. **Seed 63 failed on all five**, with 57 TCP flows over the 2 s of P4.

The checker was wrong. All borders were down for 8.7 s, and the flows' host was killed 2.2 s after they returned. Each flow
retransmitted during the outage, and next after the kill. None of the 57 sent a request in the time that was counted as lost.
The check already ignored the backoff before an answered retransmission, and now also ignores that before one which P4 no longer protects.

That exemption was too wide: a flow whose last retransmission fell into an outage could then stay unanswered for 14 s and pass, because
nothing was sent that would have shown whether its path was back. The client now supplies that evidence. While it gets no reply, it makes
its kernel send a window probe every 100 ms (by clearing `TCP_REPAIR`), and the check counts every silence on a TCP connection, with no
exemption for backoff. `TCP_RTO_MAX_MS` was not an option: it needs Linux 6.15, and its minimum is 1 s. Answered probes could hide the loss of
data alone, so an ACK ends a run of retransmissions only if it acknowledges them. The record of the 14 s is now one of the planted violations.
