# Sharing a host's uplink

**Problem.** Behind a FIFO queue of 1 Gbit/s, a VM with 32 TCP streams left its neighbor's one stream 17 to 22 Mbit/s, in
either direction. The figures in this file are from commit 967fd65; [today's](../../docs/performance/overload.md) are in the manual.

## Where to enforce it

| Option | Verdict |
| --- | --- |
| A per-VM `skb->hash`, so that fq or fq_codel shares by VM | Not built. It does nothing behind a FIFO, for replies, which queue in the switch, or for AF_XDP and DPDK. It would also put a VM on one transmit queue and one bond member, and end the isolation of a VM's own flows. The development kernel has neither qdisc. |
| Departure times with fq | Not built: the agent would have to replace the operator's qdisc, and it is outbound only. |
| An HTB class per VM | Not built: it needs the capacity, and takes a lock per packet on an idle uplink too. |
| **A token bucket in the flow code, and a controller in the agent** | Chosen. One implementation serves the limit and the shares, both directions and every packet path. Without a limit it is one test of a cache line that the packet reads anyway. |

A policer drops instead of queueing, so on a short path a TCP sender soon waits for its 200 ms timer. The burst of 250 ms
covers that wait: one stream gets 99 to 100 Mbit/s of a limit of 100. A share starts with an empty bucket, or it would
take effect only seconds later.

## The controller

It keeps one limit for all VMs. On congestion, the limit falls by a tenth, but not below the max-min share of the
measured capacity, where a VM's demand counts as twice its rate: a starved VM then doubles its rate in each sample. Without
congestion it rises by 1%. What went wrong on the way:

- **Two controllers, for bytes and for packets.** Neither can tell whose resource is congested. On a link of 6,400 packets/s
  that a flood of empty datagrams filled, the byte controller took 0.6 MB/s for the capacity, and held the TCP neighbor at
  0 to 9 Mbit/s. With one cost, the larger of the bytes and 1,000 per packet, it gets 29 to 30 of 74.
- **A starved VM looks idle.** With an activity timeout of 2 s, TCP's backoff ended the limit that would have let it
  recover. The timeout is a minute.
- **A decaying capacity ratchets to zero** if the congestion is not the VMs', such as a shaped class for backups. A unit
  test reached 2.4 of 900. The check for a limit without effect now compares with the episode's peak.
- **A deep queue stays full at 97%.** With 550 ms of small packets queued, recovery took up to 33 s, because the check above
  then released the limit. The target now falls with the queue's delay, and the load includes the link's own counters:
  5 to 6 s in the same test.
- **A switch's queue is invisible**, and dropped replies fill it too, so at 97% one download in three stayed at 880 against 15.
  Each congested sample now lowers the target by 1.5%, up to 15%. Applied to equal shares too, that cost 16% of the link.
- **The sampling interval followed the wall time of the query**, to spare hosts with thousands of interfaces. On a busy host
  that meant one sample a second. It follows the CPU time now.
- **95% of the declared bandwidth is never reached** on a veth, which counts a 64 KiB packet's headers once. It is 92%.

## Changes since that commit

- The buckets are in their own pinned map, `vm_limits`, so the flow layout is that of 0.2.0.
- A reply above a limit no longer counts toward an inbound flood.
- A share starts only after 150 ms of congestion, or 1 s of receive drops, so a stall starts none. An overflow of the agent's socket no longer counts.
- A VM that loses packets to its share also has its [new flows limited](admission-control.md), which spares its established ones.

## Not covered

Outbound packets of a TAP guest run on its own threads, so the scheduler already divides that CPU time by VM. Replies share
the underlay's receive queues: the agent sees their overflow, but a dropped reply has cost most of its CPU time already.
The link speed, bonds and the receive drops of a real NIC were not tested, since only virtual devices were available.
