# Offloads in the tunnel

Fixes N262, and the part of N25 about UDP segments.

**Problem.** UDP with segmentation offload left the kernel unless egress was direct. One VM's `UDP_SEGMENT` loop then filled the agent, and its
neighbors lost up to 62% of their pings (N262). Separately, Linux merges tunnel packets only for a kernel tunnel device, so a guest got 695 frames for each
MB of TCP, against 36 behind VXLAN.

Gbit/s per hypervisor core, from `bench/bulk`: medians of three alternating rounds on three CPUs of a busy machine, with extremes within 8%.

| | TCP upload | TCP download | UDP upload | UDP download |
| --- | --- | --- | --- | --- |
| nftables with VXLAN | 8.4 | 6.9 | 8.1 | 2.7 |
| Before | 8.3 | 3.8 | 4.2 | 4.1 |
| UDP segments in the tunnel | | | 8.9 | |
| Merged replies | | 5.1 | | |

## UDP segments

A NIC, or the kernel before it, splits an encapsulated packet. The obstacle had been a virtual underlay, which delivers it whole. That turned out to be harmless
since the tunnel sockets have no `UDP_GRO` (N22): the kernel then splits the packet before the socket, also for a border of 0.2.0, so no feature gate is needed.
With `UDP_GRO`, the socket would cut the frame at the inner segment size, and a daemon would read a guest's payload as frames.

Two things depend on state that a program cannot read. A packet cannot be encapsulated if it has used its one encapsulation or asks for fragments. And only
a kernel with `BPF_F_ADJ_ROOM_DECAP_L4_UDP` can decapsulate one.

| Option | Result |
| --- | --- |
| Translate, try to encapsulate, and restore the headers after a failure (967fd65) | It works, but each program needs its own undo. |
| Probe the kernel when the programs load | It covers only the flag, and needs a setting in both programs. |
| **Call the helper with arguments that it rejects, and read which check failed** | Chosen. It changes nothing, and comes before any rewrite. If a later kernel reorders its checks, the tests of a guest's own tunnel fail. |

A border on an older kernel leaves an unsplit frame to its daemon, and diverts the flow's single datagrams too, which keeps their order.

**Without DF.** Segments take a run of IP identifications, as TCP's do. The first version also kept TCP's condition of 256 ports, since QUIC sets DF. But Linux by default
clears DF in a large `UDP_SEGMENT` packet, and such a loop still cost a neighbor 45% of its pings. More ports for UDP had drained the pool before (N39), so the condition is
now only for TCP. In a VM with 64 ports, an identification can then recur after about 32 datagrams instead of 64. That matters only if a router fragments them and a fragment
is lost, and the UDP checksum detects the splice. A packet with more segments than the VM's smallest block or slice has ports still needs the agent.
`MoreUdpSegmentsWithoutDfThanABlockHasPortsNeedNoDaemon` expects that failure.

The reproducer of N262 now loses nothing, on the same host and on another, with and without DF.

## Merging replies

| Option | Result |
| --- | --- |
| A Geneve device on the tunnel's port | Not built. OVN could not create its own, and released kernels keep the tunnel's offload flags after `bpf_skb_adjust_room`, so a TAP would split the packet again. |
| A second wire format, shaped as VXLAN | Not built. It needs another port in every firewall, and has the same flags. |
| Decapsulating in XDP, before GRO | Not built. It takes the only XDP hook of a hypervisor's NIC. |
| **Translating each segment, and merging in a veth pair** | Chosen, from 967fd65. No format changes, and the agent sees single packets as before. |

The pair's program checks the port's version and the guest's watch again, since a guest can change while segments are queued (P1). Commit 967fd65 had the agent
poll counters to notice a broken pair, and so stopped merging with the agent. Here the first program records when a segment entered, and the second clears that.
After 50 ms without a clearing, replies bypass the pair, with or without an agent. UDP is not merged: that failed on Linux 6.1, and VXLAN does not do it by default.

**The download still misses VXLAN's rate.** The receive thread takes 1,350 ns per segment against 600: about 300 for the program, 100 for the decapsulation, and 320 for the
veth and the second pass through GRO. Merging before the translation would save an estimated 220 ns and reach 0.83 times VXLAN, but a merged packet that needs the agent would have to
be encapsulated again. In a later profile the receive thread had twice VXLAN's samples, and the programs
a fifth of them, so even free programs would miss the target. A VXLAN socket cannot merge our frames, because its inner packet starts at 2 modulo 4 bytes and Geneve's at 0.

## Port 6081

OVN's Geneve socket binds the port on every address, so one of the two could not start.

| Option | Result |
| --- | --- |
| Another default port for hosts | It breaks the firewalls of existing regions. |
| Rewriting the port in the program | The host's firewall would need a rule for the second port. |
| An `sk_lookup` program | It cannot read the payload, so a border that is also an OVN chassis would lose OVN's packets. |
| **`bpf_sk_assign` for frames with our option class** | Chosen, from 967fd65. Without a socket they are dropped, and do not reach the overlay. |

A Geneve device makes Linux merge our TCP segments too, from any sender. Both the program and `OffloadExpander` had assumed that a frame from a border's
socket has a complete inner checksum, which no longer holds then.

The development kernel has no Geneve, so the test uses a VXLAN socket there. It ran with a real Geneve device on Linux 6.1, through `scripts/test-oldest-kernel`.
