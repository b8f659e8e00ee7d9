# The region's packet path outside the translator

## Problem

The peak needs agents that are about two thirds busy, and a set-up p99 of 5 ms. The agents saturated at half the rate, and 1% of the SYNs
needed a second attempt. [time-budget.md](../measurements/time-budget.md) has the runs at full size. The figures here are single runs of a twentieth or a
tenth of the region, on a busy machine, unless marked.

## Roofline

A connection is 2 KB in eight packets. The agent and the border each read it from a UDP socket, copy it into a bundle and write it to a socket, for which
the kernel also zeroes new pages. At full size on an idle machine, the borders cost 3 µs per connection, seven tenths of it in the kernel, and the
agents' kernel time is 1.3 µs. Controllers, etcd and the borders' probes add 1.4 µs at any load. That is about 5.5 µs before any translation, and 1.2 times the
rate of release 0.1.0 allows 6.1 µs in all. 0.1.0 had its links to the simulator in shared memory, which
[no deployment has](../reviews/design-review.md), so they were not restored.

A set-up crosses two borders, the agent twice and the simulator three times, each of which batches. At 2% of the load, that alone gave a p99 of 4.7 ms.

## Changes

| Change | Its own gain |
| --- | --- |
| Drop SYNs before the link's queue expires ([N264](../bugs/agent/N264-starved-agent-breaks-flows.md)) | That queue's discards were the lost SYNs. |
| One host's timers per turn, run in the gaps between batches | Pauses of the packet thread reached 16 ms. With the translator's shorter slices they end below 4 ms. Not measured apart. |
| Each host samples its usage at its own phase | Removes one pause of about 6 ms every 5 s, with 150 hosts. |
| Read due packets between controller messages | A commit reached 35 hosts of a process at once, a pause of 1.2 ms. Such pauses were 0.9% of the time. |
| No walk over the leases in a heartbeat | The two walks were 1.2% of the agent's time. |

## What failed

| Attempt | Result |
| --- | --- |
| 15 agent processes that share the borders' CPUs, at full size on an idle machine | 1.42 million/s, against 1.34 and 1.49 million with 12 pinned ones. They waited in the run queue for 25% of the time while 22% of the machine was idle. |
| Six simulator workers of each kind, likewise | 1.23 million/s against 1.39 million with five, though under a profiler. |
| The whole heap on huge pages | About 5% against the simulator's time in the same run, which is within the noise. |
| Making the simulator or the borders' probes cheaper | Not attempted. Both profiles are flat, and wake-ups lead them. |

The 500,000 leases are no regression. Release 0.1.0 has as many at the full rate; 0.2.0's 340,000 came from refusing half of it.

## `UDP_GRO` stays off

With it, one TCP stream through user space runs at 11.3 to 14.9 Gbit/s instead of 6.7 to 8.1 (three alternating pairs, both directions). But the kernel counts a merged
message that overflows the queue as one drop ([N22](../bugs/agent/N22-batches-counted-as-one-drop.md)), and no option keeps that count right:

- Switching it on only for bulk traffic fails, because a merged message that is read after the switch has lost its segment size.
- Batching only TCP at the sender does not stop a network card from merging other frames.
- A counting socket filter needs the BPF privileges whose lack is the reason for this path.

It would also cut a tunneled UDP packet with segmentation offload into pieces, and a guest's payload must never be read as a frame.

## h2load

`bench.agent.http_client` fetches 2 GB over 1,000 connections. It takes 2.0 to 2.1 s in the kernel, 5.4 s with only the agent in user space, and 16 to 67 s
with the border there too. Nine tenths are done after 6 s. The rest are servers with BBR, which took the border's loss of 20% for a policer, and kept
130 kbit/s for 48 round trips. With CUBIC on the server, the same run takes 4.3 s.

Dropping a sixteenth instead of three quarters of a congested queue of merged segments gave 11 to 55 s, since the queue then expired instead. It was not kept. A longer
expiry might end the loss, but that limit protects P1.

A later profile found a second cause, in the benchmark. A daemon's write to a veth ran the TCP stacks of both endpoints on its own thread, two thirds of its time.
Once the flows are slow, BBR sends two segments at a time, each pair costs a whole round through that thread, and so they stay slow. With RPS on both endpoints, the
agent alone in user space went from over 25 s to 4.1 s. The benchmark now sets it. The border's gap is real, and no queue policy closed it. Single runs with RPS on a busy machine:

| The border's TUN queue | Duration, s | Retransmitted |
| --- | --- | --- |
| As it is | 18 to over 25 | 15-18% |
| No shedding, only the expiry | Over 16 | 17% |
| Also large batches, sorted by flow so that they merge | Over 16 | 14% |
| No shedding and no expiry, tail drop at 1,024 or 3,000 frames | Over 16 | 17%, 14% |
| The same at 8,192 frames, an estimated 0.5 s | 6.7 | 6% |

A thousand BBR senders keep more in flight than one worker forwards within the 250 ms that P1 allows, and a loss shrinks their frames, which lowers the worker's rate further.
A fair queue in user space with exact ages was therefore not built. Four workers on each side took 24 s or more. CUBIC could not be selected on this machine.
