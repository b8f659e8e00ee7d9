# A process per host at the region's size

## Problem

On about 100 machines, the peak with faults passed only with 32 borders or 400-byte replies, and only at 60 or more hosts per
process (commit 8a6891c: set-up p50 40-44 ms, p99 83 ms). On one machine, 3,000 agent processes carried 101,000 connections/s at a
p99 of 0.4-0.9 s.

## What limits a border on the virtual network

Plain UDP between two idle 8-core machines and ten peers, in both directions at once. Loss at the two receivers:

| Datagram | 170 MB/s | 300 MB/s | 450 MB/s | 170 MB/s in bursts every 50 / 200 ms |
| --- | --- | --- | --- | --- |
| 59,000 bytes | 0 | 1% | 6-8% | 0 / 16-20% |
| 16,000 bytes | 0 | 4-5% | | |
| 4,000 bytes | 0 | 4-5% | | |
| 1,300 bytes | 5-8% | | | |

Above 4 KB per datagram, the limit is bytes in the machines' user-space tunnel, not datagram size. A border needs 170 MB/s each way. A machine
that loses CPU time to its host has no margin left, and retransmissions then push the others to 200-240 MB/s. No socket buffer
overflowed. Choosing machines does not last: one with 3% of a core stolen in the selection test had 347% a minute later.

## The rack switch

A TUN device routes an overlay /16, and the launcher's threads bundle its packets per destination machine. The alternative of a relay address in
the daemons was rejected, since no deployment needs it.

| Run, with a process per host | Failed | Set-up p50 / p99 | Finding |
| --- | --- | --- | --- |
| One eighth; intervals of 1-2 ms | 0.18% | 128 ms / 7 s | The border's one worker saturates at 150,000-195,000 datagrams/s |
| Four workers; 2-4 ms | 0 | 29 / 262 ms | Agents: 13.3 cores |
| Four workers; 4-8 ms | 0 | 40 / 84 ms | Agents: 8.7 cores |
| Full size, the same settings | Aborted, at 13% | | One border's machine was starved by its host |
| Other machines; three workers, 8 ms | 0.11% | 82 ms / 3.4 s | The switch's one sender is up to 78% busy, and its queue overflows |
| Six workers, three switch queues, other machines | Aborted, at 4% | | The tunnel drops packets |
| The same with LZ4 between switches | 0 in three runs | 56-62 / 102-152 ms | A border's tunnel carries 45 MB/s in and 65 MB/s out |
| For comparison: no switch, 60 hosts per process | 3.8% | 180 ms / 7.5 s | Border workers use 14-37% of a core |

Compression works only because the simulated payloads repeat. It stands in for a faster network and saves the daemons
nothing, so it is off by default and the results name it. The gain of the three queues was not measured alone.

A border whose network loses part of its packets keeps its share of the replies as long as one hello in six arrives. The router
knows only up and down. Draining such a border is left to the operator.

With compression, release 0.1.0 passed `peak-faults.yaml` three times on 93 machines at 1.51 million connections/s, with user-space agents.

## 3,000 agents on one machine

The agents' CPUs are saturated, and the profile is flat: half kernel, half user space, with no function above 4% but the context switch.
The host's noise exceeds most differences, so variants of the agent ran side by side in one run, on every Nth host.

| Variant | CPU time of the median agent |
| --- | --- |
| No address randomization | 7% less, with 12% more wake-ups: 57 instead of 69 us each |
| Batch interval of 10 ms | 11% less, for added delay. Not kept |
| Border probes every 1 s instead of 100 ms | 6% less, but failover would be slower. Not kept |
| Timer moved when its deadline is postponed, saving a wake-up per probe | 0-2% less. Not kept |
| Huge pages for the heap and the tables | 0-2% less. Not kept |
| Hot functions packed together; no probes of reply paths | No gain |

The guess that system calls per wake-up were the cost was wrong: `epoll_ctl` and `timerfd_settime` together take 3%.

The tail came from scheduling. The fair scheduler lets an agent that ran for 5 ms, for example in a page fault of the
hypervisor, wait until 170 others have had as much. That explanation is inferred from these single runs:

| Agents | Set-up p50 / p99 / p99.9 (ms) |
| --- | --- |
| Default policy | 19 / 332 / 1,024 |
| `SCHED_BATCH` | 18 / 128 / 1,024 |
| `SCHED_RR`, no address randomization | 9 / 27 / 43 |
| The same in later runs, at 51-64 us per wake-up instead of 35 | 11-22 / 37-1,016 / 85-1,065 |
| With the backlog timer corrected (cpu-starvation.md) and a sixth CPU for the borders | 13 / 49 / 84 |

Agents of the first and the later runs cost the same side by side, so the host accounts for that difference. No change gave the agents idle time.

# Release 0.3.0 on separate machines

## Questions, written before the runs

1. Does the deployed path (a process per host, TAP guests, XDP borders) carry 1.5 million connections/s through a zone's loss and
   return, 100 emptied hosts, 100 crashed agents and a restart of all controllers?
2. Do 10,000 agent processes and 48 borders resync in time under traffic, and is the rate per machine level up to 5 million connections/s?

Neither fits 32 cores. One run each of 12 and 24 hosts at 500 connections/s, on two CPUs of a busy machine, gave these costs:

| | Cores per host: NAT; simulator | Cores for all hosts | Machines of 8 cores at 70% load |
| --- | --- | --- | --- |
| 1: TAP guests | 0.047; 0.045 | 276 | 50 |
| 2: datagram path | 0.015; 0.007, and about 0.014 for switches and tunnels in the earlier runs | 360 | 64 |

Each controller and border needs its own machine, and the routers about one core per 30,000 connections/s. That makes about 620 and 1,050 cores.
A sixteenth of the first region (one border, 188 hosts, 42 cores) comes first. It shows what the network carries without the NAT, and
whether the simulator's single threads around one border carry 710,000 packets/s.

## Runs

Six clusters of 38 to 966 cores took 644 core-hours. Machines were chosen by steal time, which moved within minutes. Every run is listed, and none passed all its expectations.

Without the NAT, iperf3 between one machine and three, in both directions, lost nothing at 170 MB/s, up to 4% at 300 MB/s and up to 16% at 450 MB/s. A border
needs about 100 MB/s after compression. `--nat none` runs only on one machine, so only profiles show that the simulated hops are the limit.

| Hosts; borders | Offered/s | Result |
| --- | --- | --- |
| 188; 1 | 94,000 and 57,000 | Collapsed. The switch's one receiver saturated, and NAPI threads took 2.9 of a host machine's 8 cores. |
| 562; 3 | 283,000 | Did not start: [N610](../bugs/agent/N610-permanent-neighbor-erased.md). The second attempt collapsed at its cold start. |
| 562; 3 | 141,000 | 58% refused, and 22 broken flows, probably as in N611 and N613. |
| 3,000; 16 | 1,510,000 | Held 1.09 million in the ramp, then refused most: [N611](../bugs/borders/N611-slow-path-refuses-the-region.md), [N612](../bugs/borders/N612-rate-reports-overload-a-border.md). |
| 3,000; 16 | 755,000 | The same: 50 million refused, without a violation. The killed zone returned 50 s late, because the simulator detached its programs in turn. |
| 3,000; 16, with those two fixed | 1,510,000 | Collapsed at 1.2 million. Stopped. |
| The same | 755,000 | No refusal or failure before the faults. Then 1,256 broken flows and 0.02% failed: [N613](../bugs/borders/N613-relay-moves-requests-to-user-space.md). |
| 3,000; 32, with that fixed | 1,510,000, twice | Held the rate for 15 s, then [N614](../bugs/borders/N614-overload-spreads-by-false-notices.md). Stopped. |
| The same | 1,010,000 | 341 broken flows, and 2 `corrupt_packets`. |
| 3,000; 16 | 378,000 | No violation, and 0.001% of the survivors' connections failed. The reply gap and the hosts' recovery missed their limits. |
| 10,000; 48 | 2,010,000 | Did not start: the declaration exceeded the API's limit. The second attempt met [N615](../bugs/borders/N615-slow-border-limits-the-region.md). Stopped. |
| The same | 503,000 | No violation. The warm-up refused 9%. With 406,000 leases instead of 2 million, all hosts were in sync 8.4 s after the restart. |
| 3,333; 16 | 168,000 | Only the convergence missed its limit. It had as many hosts per machine as the run above. |

A broken flow here had no reply to its retransmissions, seven or eight packets in all, when the run ended. Those at 1,010,000 were not traced. They coincide with borders that lost their routers' hellos, and are probably N614.

The two corrupt packets decode like ICMP errors that quote an outbound packet. They came within two seconds of two borders' loss of their default routes. The inferred cause is a "network unreachable" of the
border's kernel, sent just as the route returned. A deployed border routes those to its daemon, which drops them, and the simulator now has that route too. It was not reproduced.

## What was removed

The largest cost was the simulator's own. On several machines, each hop now runs in its sender's thread, and a border's switch and router port have four threads each.
A machine of 63 hosts had needed about 6.5 cores while it collapsed at 0.6 of their rate, and now needs 3.7 at half of it. A border's machine went from collapsing at 57,000 connections/s
to carrying about 70,000. These changes were not measured separately.

The NAT's largest cost is the hosts' kernel programs: 41 µs per connection, with 62 hosts sharing a machine's caches. It was not reduced.

## Wrong guesses

- The network would be the limit, as before. It was the CPU time of the simulated hops: 6 to 14 µs per packet at a border, of which the XDP programs take 0.6.
- A rehearsal with 12 hosts would do. It hid the size of the declaration, and every effect of the number of hosts.
- One slow machine in a hundred would cost a hundredth. Four different mechanisms spread it to the whole region.
- Twice the borders would carry twice the rate. They also double the chance of a starved one.
