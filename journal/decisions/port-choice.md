# Choosing a port

Fixes N248, N249, N250, N253, N305 and N307.

**Problem.** The search asked only whether a tuple was free toward its own destination. Testers, who were models, ran the same traffic through
nftables, and found connections that only blocknat broke. nftables keeps the guest's source port, which is nearly always unique in the guest, and has
one address. A VM here starts with 64 ports.

| Bug | Before | After, on both packet paths |
| --- | --- | --- |
| N248: two addresses of a load balancer, one backend | 5 to 9 of 100 connections reset | 0 of 100. With 2,000 at a time: 0, 0 and 1 of 4,000 in three runs on a busy machine; the cause of that one is unknown. |
| N249: an address is added to a full pool | Passive FTP sessions use two addresses | 0 of 500 |
| N253: 4 VMs open 300 one-way UDP sockets a second | The address is exhausted within a minute | 0 of 102,000 datagrams lost |
| The lookups of a TCP crawler with 330 blocks | 240 of 300 blocks stayed leased in a prototype's run | 16 stay leased 100 s after the connections |

## Ports without a live flow

A backend cannot tell two flows on one public port apart. It answered the second SYN with an acknowledgment of the first connection, which the NAT took
for a stale one and reset. UDP gives no such signal, so the collision must also be prevented.

| Option | Result |
| --- | --- |
| One cursor for all destinations with the same port | Not built. It wraps onto long-lived flows, and loses each destination's TIME_WAIT order. |
| A bit per public port and destination port | Not built. Two frontend ports may lead to one backend too. |
| A port per socket, without a limit | Not built. 938 blocks instead of 4 for a QUIC crawler. |
| Bits in each bucket, which would grow with the table | Not built. The long holds took that padding, and a flow's end would need two more map lookups. |
| **1,024 bits per VM, by a hash of the public port** | Chosen. They fit the padding of `VmState`, so the pinned layout stays. |

A flow sets its bit when it opens, and clears it when it ends. Each sweep corrects the bits. While the pool has room, a VM with several destinations
leases up to 256 ports, or 1,024 if 64 of its UDP flows had a packet in the last 10 s. The first version gave 1,024 to every such VM, which nearly doubled
the region's leases. Measured with `bench/region/sweep.py --sizes 0.005`, one run each, at 127,000 live connections:

| Ports in advance | Leases |
| --- | --- |
| None (release 0.2.0) | 2,594 |
| Up to 1,024 | 4,423 |
| Up to 256 | 2,574 |
| 256, or 1,024 with 64 live UDP flows | 4,343. Most VMs have that many, because a flow outlives its socket by `udp_timeout`. |
| **256, or 1,024 with 64 active UDP flows** | 2,636 |

UDP sockets that open faster than a grant arrives can still share a port: on a busy machine, 0 to 30 of a burst of 150 from a floor of 64.

- Wrong guess: 1.5 ports per flow would do. Free ports lose their bits to others, and 768 ports have about 540 distinct ones, so the first port was
  shared at flow 480. The demand has a quadratic term, and about 500 flows are the limit.
- Going through the ports in turn after the random probes stayed inside one full block. A prime stride replaced it.

Beyond that limit, or in a short pool, TCP detects the collision. The agent searches the VM's table for a live flow on the same port whose sequence
numbers the server has acknowledged. If it finds one, or has no time to search, the new flow moves.

- Moving whenever the port has any live flow was rejected: a crawler could then never clear a stale connection.
- At first the bit decided whether the VM may reset the stale connection itself. The two packet paths then differed in the differential test, because
  their ports are random, and the bit is only a hint. Every such segment now goes to the agent.
- Moving alone failed at connection 739 of 4,000: the backend needs the sum of its frontends' ports, and the retry took the next port of a block that the
  other frontend had filled. Each collision now adds 64 ports to the demand, up to four per live flow, and the retry starts at a random port.
- Without the agent, a port that the backend had in TIME_WAIT for the other frontend caused a refusal, up to 9 of 20 (N305). The kernel program now sends
  the reset itself, once per flow, if the VM has shared no port since its last sweep. Otherwise it still refuses the connection.

UDP beyond that limit (the rest of N305) has no such signal. The backend takes the second flow's datagrams for the first's, and answers through either frontend with
a valid tuple, so the NAT sees what it would see of two independent servers. Only a port for each socket prevents that. A flow outlives its socket by `udp_timeout`,
so 500 sockets a second would need 60,000 ports, nearly a whole address, and nothing tells the VMs that need them from those that do not. Both flows belong to one VM, so no other VM
receives a packet.

## One address per server

A hash of the server's address was rejected, because a flow that predates the second address would differ from the next (N307). Instead the first address
stays primary while it has an open range, and is searched first. Its ready ranges have the first positions and those in probation the last, so it is one
cyclic window for TCP, and a prefix for the others. A destination that overflows it costs four probes per flow.

A draining address takes no new flows, so a server sees both addresses until the old flows end.

## Datagrams on the first ports

UDP and ICMP search the first 1,024 ports, or twice their destination's tuples. Ranges with datagram records are closed last. A smaller window for other UDP
than DNS was dropped, because it would leave no port unshared.

## Idle datagram flows

Linux forgets a UDP or ICMP flow after 30 s, unless it had a reply and lasted over 2 s. A VM may evict such a flow of its own guest, those without a reply
first, once it has no prospect of a port or its pool is short. The tuple never changes its VM, so no hold is shortened.

- Evicting at any time would save blocks, but break `udp_timeout` in a pool with room.
- The agent sets a flag, so that the kernel program evicts too. Evicting only in the agent would cost a failed search of all ports per flow.
- Cost: a reply that comes after 30 s can reach another socket of the same guest.

## Counters after a kill

A record and its counters change in separate steps, so a killed agent could leave `live_count` too high for good (N250). After a restart, each sweep
compares `live_count`, `record_count` and the tuple counts with the records. Kernel programs keep running, so it moves a counter only into the range that
the flows opened and ended meanwhile allow, and repeats until a sweep without any change confirms them. Stopping the programs for an exact count would
have lost packets.

## Cost

Instructions in the translator under callgrind, measured with `translator_benchmark` on 16c42a95 and 5efdbae4. The kernel program was not measured.

| Benchmark | Before | After |
| --- | --- | --- |
| `established_packet/40000`, per packet, with the set-up of its flows | 1,114 | 1,120 |
| `held_tuple/10000`, per whole connection with its sweeps | 13,265 | 13,694 |
| `new_flow/40000`, per replaced connection | 14,665 | 15,788 |

The functions that handle an established packet are within 0.5%. Over half of `new_flow`'s increase was the search. Skipping it from 576 live flows on, where
no bit is clear, and inlining the sweep's test, gave 15,399 on a later commit that also has the long holds.

A VM with many destinations leases 4 blocks of 64 ports, or up to 16 for UDP, where it had one. A short pool gets them back as their flows end.
