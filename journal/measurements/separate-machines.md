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
