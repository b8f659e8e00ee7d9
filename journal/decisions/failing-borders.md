# Leaving a dead or lossy border

## Problem

A dead border cost 280-370 ms of packets, and each connection that was opening then waited 1 s (TCP) or 5 s (DNS). A border
that lost 20% of its packets never left. A daemon crash cost as much as a dead machine, and a paused agent's flows stayed on a
dead border.

Figures are measured, unless marked, with `bench/border/measure_failover.py` and `measure_setup.py`: three borders and BIRD in
namespaces on an otherwise idle 6-core AMD EPYC virtual machine. The old release ran on a second such machine.

## The hosts' side of a death

| Option | Result |
| --- | --- |
| Agents probe every 15 ms | Not built. 130 wake-ups a second exceed the agent's whole CPU budget, and do nothing for a paused agent. |
| The kernel program probes with its traffic | Not built. A host with little traffic finds the failure only with the packet that it loses. |
| Send through the border that last delivered a reply | Not built. A lost request has no reply. |
| **Borders probe each other, and tell every host** | Chosen. It costs the hosts nothing until a failure, and the kernel program can apply a notice alone. |

Each border probes two successors, not all peers, so the cost does not grow with the tier. The probes have their own port and
a real-time thread: on the workers' socket, a flood would look like loss and move from border to border.

| Fault | Before (ms) | After (ms) | Detected by |
| --- | --- | --- | --- |
| Daemon killed | 276-307 | 0 | The kernel program continues for 3 s |
| Machine dead | 275-297 | 67-77 | The router's BFD; the hosts leave after 40 ms |
| Underlay cut | 306-323 | 82-89 | The border itself |
| Uplink cut | 280-370 | 68-72 | The router's BFD |

With the stand-in router, the longest reply gap is 63-85 ms for a killed or frozen border, down from 302-361. A border that is cut off
from its router alone costs 86 ms. One that is cut off from the hosts but not from its peers is found by the older echoes to the hosts, in about 290 ms.

On a machine with a load average above 25, one uplink cut in three cost 302 ms, and one death in ten reached the second round of
repeats. The cause was not traced; BIRD's route change waits for the kernel's routing lock, which other namespaces held.

## Detection time against false alarms

Four borders on separate virtual machines each carried the peak's 94,000 connections/s, with the stand-in router. The machines lost
1-7% of their time to their hosts, and their network is a user-space tunnel. A real-time process on four of the machines sent a
datagram every 13 ms to a fifth for 30 minutes:

| A silence longer than | 30 ms | 45 ms | 60 ms | 75 ms | 100 ms | 150 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Times in 547,199 datagrams | 275 | 70 | 29 | 15 | 6 | 0 |

On such machines no timeout gives both 100 ms and no false alarm, so each reaction has the timeout that its cost allows:

| Reaction | Timeout | Cost of a false alarm | False alarms |
| --- | --- | --- | --- |
| Notice to the hosts | 40 ms | One datagram per host; no packet is lost | 17 in 30 minutes |
| A border deprioritizes itself | 40 ms, the first version | A BGP update | 4 in 12 minutes, of at most 29 ms |
| The same | 80 ms | The same | None in 30 minutes, and no `lossy` either |
| BIRD's BFD, 15 ms times 5, between those five machines | 75 ms | The BGP session restarts, and the border is out for a second or two | 7 in 30 minutes |

Three of BIRD's seven were one stall of the fifth machine while files were copied to it, which on a router would have dropped three
of four borders at once. The other four were on one border. The shipped interval stays 15 ms, for dedicated machines; the manual
gives 30 ms for virtual ones. BGP itself did not run between these machines. Twelve more sessions failed in the 7 s in which the
simulation shut down. The stand-in router's own 70 ms demotions lose nothing, and were not counted.

## Loss

A probe counts as lost only if a later one is answered, and a run of losses counts once. Scheduling delays and outages therefore
do not count. Counting timeouts was rejected for that reason. The threshold is a number of gaps in the last 1,000 answers, at 200
probes a second. Simulated, with independent losses:

| Gaps | 20% loss: median / p99 | 2% loss: median / p99 | Alarm within 30 minutes at 0.03% loss | At 0.1% | At 0.2% |
| --- | --- | --- | --- | --- | --- |
| 4 | 0.14 / 0.29 s | 1.24 / 2.64 s | 27% | 100% | 100% |
| 6 | 0.21 / 0.38 s | 1.79 / 3.42 s | 0% | 62% | 100% |
| **8** | 0.28 / 0.46 s | 2.38 / 4.15 s | 0% | 5% | 81% |
| 10 | 0.35 / 0.55 s | 2.87 / 5.05 s | 0% | 0% | 11% |
| 12 | 0.41 / 0.61 s | 3.44 / 7.30 s | 0% | 0% | 0% |

The times are for the underlay, where two paths must both cross the threshold, and the alarms for an uplink, where one does.
On the running cluster, each side and direction in turn, the last packet was lost after 0.18-0.38 s at 20% and 1.0-3.1 s at 2%
(12 runs each). On a machine with a load average near 30 it took up to 0.37 and 4.7 s. The old release never left.

Probes looped to the public addresses cannot measure an uplink: they return through any border, and never through one that has
withdrawn. The uplink has an echo of its own, like BFD's.

The limit of a third needs no leader. A border first claims its loss in its probes, and withdraws only when the answers to those
probes show room. Gossip would have been simpler, but runs over TCP, which stalls under the very loss in question.

## Repeating first packets

| Set-up in the 2 s after a death | Before: p99 / p99.99 (ms) | After |
| --- | --- | --- |
| TCP | 1,030 / 1,038 | 90 / 125 |
| DNS | 5,000 / 5,000 (the resolver's timeout) | 95 / 128 |

With the stand-in router on those separate machines, at 377,000 connections/s, three kills of a border gave a p99.9 of 141-145 ms and
maxima of 174, 193 and 257 ms. The median was 12-14 ms, and the maximum without a fault 137 ms. The report has no p99.99.

The first round came 55 ms after the notice at first, for a maximum of 98-101 ms. A router that is 25 ms late then loses the
answer to the repeat as well, and Linux ignores another SYN for 500 ms: one such run took 616 ms. At 80 ms there is a margin of 45 ms.

The kernel writes one ring with an atomic counter, not one per CPU: a host's new flows are too few to contend, and one busy CPU can use
all of it.

## Address probes

Each agent probes its own addresses. Borders could probe on the agents' behalf, but 16 borders times 4,000 addresses is more traffic,
the result would still have to reach the hosts, and it would not cover the last hop. The border must use a packet socket: its own
route to the public prefix leads into its TUN device, and a strict reverse path filter drops the returning probe.

A router that never returns probes would stop every timeout for good. An agent that gets replies, but has never had an answer,
therefore falls back to trusting the router, and says so. Replies between two VMs of the region count too, so an agent that starts
during an outage and has such traffic falls back wrongly.

## Idle cost

Reading `ip_forward` and the default route only on netlink notifications, less the new probes, took 16 idle borders from 0.65 to 0.60
cores. The target of 0.2 is missed. The control thread takes 88% of the time, in 155 wake-ups a second: 75 for gossip, 40 for the controllers'
heartbeats, and the rest for timers and reports. Older borders time out a peer after 500 ms, so slower gossip needs a new rule.

## Wrong guesses

- An nftables egress rule on a border does not see the packets that its tc program redirects. The first measurements showed no loss at all.
