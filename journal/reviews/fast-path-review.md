# The fast path against the source of Linux and libbpf

**Problem.** Four limits of the fast path came from reading and had never been reproduced, and its use of rings, tcx
and the packet helpers had been reviewed from memory.

Sources: Debian's source of Linux 6.1.197, libbpf 1.1.2, two versions of `kernel/bpf/tcx.c`, and the mailing list's
patches for what 6.1 lacks. Experiments ran on Linux 7.3, and the new tests also on 6.1.197 under QEMU.

## Reproduced and fixed

Each has a test in `tests/fastpath/` that failed before the change.

| Fault | Evidence | Change |
| --- | --- | --- |
| A guest's tunnel whose complete outer checksum equals the pseudo-header's sum was translated as partial. | 14 of 14 crafted packets left with a wrong checksum. That checksum does not depend on the inner payload, so retransmissions would fail too. | The programs look for an inner IP header, and leave such a packet to the daemon if any checksum is pending. |
| A bridge port duplicated frames between attaching the program and replacing the socket's filter. | With both active, each frame was taken twice. | The filter is now a BPF program that records, per CPU, that it has declined a frame. The tc program takes only those. |
| A bridge port lost a frame that the filter declined just before the port was disabled. | In that state, no frame arrived. | The frame is returned to the socket. |
| The cached tick came from the coarse clock, which `tick_do_update_jiffies64` advances after `jiffies`. | The race needs a wholly idle machine and was not reproduced. The test shows only that the tick lagged. | The cache is filled from the precise clock. `MAX_STALLED_JIFFIES` lets `jiffies` stand for six interrupts, so the daemon now allows 62 ms of lag, not 22. |
| `bpf_skb_adjust_room` refuses to grow an unsegmented packet past `SKB_MAX_ALLOC`. | With an MTU of 60,000, the border dropped a 17,000-byte reply. | Tunnel routes have an MTU of at most 15,000. |

Replacing the filter before attaching the program would have turned the duplicates into losses.

## A guest chooses where its checksum is written

With `csum_offset` 0, 1 or 2 on a packet socket, the translated UDP packet left with its ports overwritten.
Its checksum was then invalid, but a guest could preset a valid one in TCP.

| Option | Verdict |
| --- | --- |
| Probe the offset with `bpf_skb_change_tail`, which refused to cut off a pending checksum | Wrong guess. 6.1.197 cuts the packet and clears the state instead, so the probe would destroy valid packets. |
| Read `sk_buff` with `bpf_probe_read_kernel` | Exact, and it would replace the search for an inner header too. It needs a program with a GPL-compatible license. |
| Complete the checksum in the program | No helper clears the pending state of an intact packet, so the device would still write. |
| Leave every packet with a pending checksum to the daemon | That is nearly all traffic of a virtio guest. |
| Repeat the ports in the tunnel header | A new wire format, and no help where the checksum is completed after the border. |
| **Copy the packet, cut it inside its own checksum field, and restore it** | Chosen, after the fault had first been left as a documented limit. An older kernel refuses the cut if the position is valid. A newer one clears the pending state exactly then, and the program completes the checksum from its copy. |

A reply to such a packet can reach another VM, so this was a violation of P1. Before the fix, all six forged datagrams of
the test reached the border.

The first version did not load on 6.1. The compiler spilled the packet's size before comparing it, and that verifier
does not apply a comparison to the spilled copy. A mask now proves the bounds. The tests then passed on 6.1.170, which
predates commit 3b55f350c68a and so refuses the cut, and on 6.1.197.

**Segmentation offload.** `virtio_net_hdr_to_skb` checks only `csum_offset`, and not for UDP fragmentation offload. The
rest is checked by `tcp4_gso_segment` and `tcp_gso_segment`, when the translated packet is sent to the underlay. On all
three kernels, no frame of any `gso_type` with a wrong position crossed a veth underlay. Not tested: Linux skips the second
check for a device that has both `tx-gso-robust` and `tx-udp_tnl-segmentation`, as a recent virtio NIC can.
[N79](../bugs/borders/N79-robust-uplink.md) has the later result.

**Cost of the probe.** Nanoseconds per UDP packet for one thread that sends through a packet socket, a veth and the
agent's program on Linux 7.3. Each run alternates 600 batches of 200 packets with a pending checksum and 600 with a
complete one. The table has the difference of their medians, because the machine was loaded and the total for a complete
checksum varied from 4.8 to 5.5 µs. The versions ran alternately.

| Packet size | Before | After | Cost |
| --- | --- | --- | --- |
| 64 bytes | 66, 70, 76 | 436, 428, 434 | About 360 |
| 1,400 bytes | -2, -80, -12 | 541, 578, 561 | About 570 |

A guest with checksum offload pays this for each unsegmented outbound packet. The generator of `bench/nftables` sends
only complete checksums, so its figures do not include it. A kernel that refuses the cut needs only the copy, which was
not measured.

## Cost

The programs' share of the `perf` samples of one thread that sends 228-byte UDP packets through a veth and the agent's
program, at about 3.4 µs each. Four alternating runs on a loaded machine, where wall time resolved nothing.

| Version | Complete checksum | Pending checksum |
| --- | --- | --- |
| Before | 4.3-4.9% | 4.2-5.2% |
| Copy 48 bytes and compare word by word | 4.5-5.0% | 5.9-6.7% |
| Compare four words at once first | 4.6-5.2% | 5.4-6.8% |
| **Do that in the packet, before the copy** | 4.8-4.9% | 5.2-5.3% |

So a UDP packet with a pending checksum costs about 20 ns more, and others at most 13 ns. Doing the whole search in the
packet, at a variable offset, did not load on 6.1.

## Checked

| Assumption | Source | Result |
| --- | --- | --- |
| A callback's error stops `ring_buffer__consume` after that record. | libbpf `ringbuf_process_ring` | Right: the record is consumed. |
| An uncommitted record keeps the ring readable, and a full ring fails without side effects. | `ringbuf_map_poll_kern`, `__bpf_ringbuf_reserve`, `bpf_ringbuf_commit` | Right. |
| Mapped arrays have a stride of 8 bytes and can be mapped whole. | `array_map_alloc`, `array_map_mmap`, `bpf_map_mmap` | Right. |
| A shared map keeps its name. | libbpf `bpf_map__reuse_fd` | Right. |
| Storing a program is atomic, and a failure keeps the old one. | `bpf_fd_array_map_update_elem` | Right. `HashMap::store_value` erases the key after a failure, so programs now have `store_program`. |
| A query of the loopback device detects tcx. | `tcx_prog_query`, `bpf_mprog_query`, 6.1's `bpf_prog_query` | Right on 7.3 and 6.1. Early versions of tcx answer `ENOENT`, and get clsact. The kernel writes past the 40 bytes that libbpf 1.1 declares, but inside its union. |
| A tcx link is replaced atomically, and ends with its descriptor. | `tcx_link_update`, `tcx_link_release` | Right. After its device is deleted, an update fails with `ENOLINK`, which is logged. |
| libbpf's tc functions set `errno`, and attach in direct-action mode. | libbpf `netlink.c` | Right. |
| Adding a clsact qdisc disturbs nothing. | `qdisc_graft` | Wrong: it deactivates the device meanwhile. A test on 6.1 lost a packet in 2 of 4 runs, and in 0 of 6 with the qdiscs added beforehand. Documented. |
| `bpf_skb_adjust_room` zeroes new bytes, and fails before any change on an unknown flag or a second encapsulation. | `bpf_skb_net_grow`, `bpf_skb_generic_push` | Right. |
| `BPF_F_ADJ_ROOM_DECAP_L4_UDP` is bit 10. | Patches to `uapi/linux/bpf.h` | Right. |
| `bpf_l4_csum_replace` changes nothing while a checksum is pending. | `inet_proto_csum_replace4` | Right. |
| A redirect to ingress keeps the mark, ignores the MTU, and strips the Ethernet header for a TUN device. | `____dev_forward_skb`, `__bpf_redirect_no_mac` | Right. |
| `bpf_redirect_peer` needs a peer in another namespace. | `skb_do_redirect` | Right. The agent checks that only when it attaches a VM. |

Left, from reading: encapsulation does not update a NIC's sum of the whole frame (`CHECKSUM_COMPLETE`). That sum
survives only if a border receives from a physical NIC and sends straight into a veth.
