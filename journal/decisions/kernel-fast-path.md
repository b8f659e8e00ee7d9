# The kernel fast path

**Problem.** On real devices, each packet crossed into user space on the host and again on the border.
That cost more than nftables SNAT plus VXLAN, the operator's alternative. The current figures are in
`docs/performance/nftables.md`.

## Who owns the flows

| Option | Verdict |
| --- | --- |
| One table that the daemon and the programs both allocate in | Not built. It puts atomic operations into the translator, whose speed decides the region's capacity. |
| Ports delegated to a second allocator in the kernel | Not built. Holds, floors, limits and the flow log would exist twice, delegated ports break "refuse only when no port is free", and the daemon must still adopt each flow. Estimated from a profile, it would save a quarter of a new UDP flow's cost over the chosen design. [Reserved ports](kernel-flow-opening.md) later got that gain with one allocator. |
| **The kernel caches flows that the translator installs** | Chosen. One allocator, and a miss is always safe. |

The cache is two memory-mapped arrays, so installing a flow is three cache-line writes and no system
call. Each entry has a lock word: when the daemon takes a flow back, it gets the exact sequence numbers,
and no later packet matches. The programs include the translator's own TCP state machine.

## A dead daemon

Classic tc filters outlive their process, so a killed border would keep forwarding on a stale map and
"confirmed down" would need more than a kill. tcx links are owned by a descriptor and vanish with the
process. Before Linux 6.6, a classic filter calls the program through a program array, which the kernel
clears when the process dies.

## What each step gained

Hypervisor CPU per connection. Compare only within a row: the harness and the machine differ.

| Change | UDP exchange | 7-packet TCP connection | Measured on |
| --- | --- | --- | --- |
| Install at the first packet, handshake and close in the kernel, first packets by ring (`1a5ee74` to `b9ac061`; not timed apart) | 16.6 to 10.2 µs | 47.8 to 23.2 µs | Quiet machine, dedicated core, one run |
| Closures do not wake the daemon, and a batch wakes it once | No gain | 27,000 to 15,000 wake-ups per 40,000 | Shared machine, one run |
| First packets leave as raw frames instead of through the UDP socket, and buckets are prefetched (`bd26935`) | 10.3 to 6.3 µs | 27.8 to 26.8 µs, within noise | Shared machine, median of 5 alternating runs |

## The benchmark's method changed

The first harness (`b9ac061`) gave each role its own core by RPS. On a quiet machine, in one run, in ns:

| Hypervisor | blocknat | SNAT | SNAT + VXLAN |
| --- | --- | --- | --- |
| Packet, 1,000 flows | 2,231 | 2,736 | 3,985 |
| Packet, 1M flows | 2,700 | 2,896 | 4,092 |
| UDP connection | 10,185 | 6,847 | 9,644 |
| TCP connection | 23,156 | 20,428 | 31,607 |

Plain routing cost 2,400 to 2,700 ns per packet there. The profile's top entries were inter-processor
interrupts, which are expensive in a virtual machine, and the first touch of a buffer from another core.
`bpf_redirect_peer` also moved the VM's own receive path onto the measured core. A hypervisor runs these
hooks on the core that sends the packet, so the harness now does that and subtracts the generator. The
ratios are better for blocknat that way; the table above shows what remains when a fixed per-packet cost
is added to every system.

The second harness ran the systems one after another and left out expiry. Its ranges reached 30% of the
median. The third runs all systems at once and alternates every 20 ms, which resolves 3% on a loaded machine.
It also measures the border without the bridge, and adds rows in which blocknat does worse: a TAP device and
new connections at 1M flows. Two of its first results were artifacts of charging a daemon's time-driven work
to its short turns: the border seemed dearer than routing, and full ports cost 15.5 and 16.2 µs instead of 3.8.
There, the peer's lost packets stretched 60 slices to a minute, and the agent's whole minute, with its check of
450,000 live flows, was charged to 20,000 new ones. That workload now has three slices.

The second harness's last ratios, to SNAT and to SNAT + VXLAN, were 1.8x and 3.5x for packets (1.6x and 2.5x at
1M flows), 1.3x to 1.4x and 2.4x to 2.5x for connections, and 5.6x and 7.3x with full ports. Without the fast
path, a packet cost twice as much as with SNAT.

## Roofline of an established packet

`perf` samples of the hypervisor path minus those of the generator alone, per request and reply, at 2,000 flows:

| Part | Share |
| --- | --- |
| Redirect, transmission and a second pass through the receive path (by subtraction) | About 48% |
| `bpf_skb_adjust_room`, with a reallocation because a packet socket leaves no headroom | About 18% |
| The programs' loads of the bucket and the entry | 19% |
| The rest of the programs, and their small helpers | 15% |

Two thirds are in the kernel's own code, which any tc tunnel pays. The bucket's load stalls even half a
millisecond after that line was written, so it is probably a nested page walk: memory-mapped BPF arrays have
4 KiB pages. The two atomic operations have under 3% of the programs' samples.

| Change, at 1,000 flows (median of three alternating rounds) | ns per packet | Kept |
| --- | --- | --- |
| Start | 1,814 | |
| Checksums without helpers; an array in front of the border hash map | 1,724 | Yes |
| Load the bucket before validating the packet (no gain at 1M flows) | 1,651 | Yes |
| The inlined `jiffies` helper instead of the clock helper | 1,601 | Yes, as the key of a cached clock |
| Instead of that, a 32 KiB cache of references per CPU | 1,566 | No: 3% slower at 1M flows, where the target is missed |

Not built: `bpf_redirect_peer` toward the underlay, which works only where the uplink is a veth, as in the
benchmark; and XDP for the border, which on veth copies each packet and cannot be judged without a NIC.

## Wrong guesses and traps

- `bpf_fib_lookup` is restricted to GPL programs, so the daemons resolve next hops by netlink instead.
- Between veth devices nothing completes offloads, and a UDP socket does not report them. A daemon would
  receive 64 KiB segments with partial checksums from a peer's fast path, so it finishes them itself.
- The ring drops the offload state too. A test with VXLAN inside a VM lost its first packet, because the
  pending checksum was the inner one. Such packets now take the socket.
- A packet socket on a bridge port sees frames before tc does, so each would be sent twice. The socket
  now accepts only frames that the program has marked and returned.
- The first full-ports run timed out: the sharing policy stops a lone VM at 86% of an address. The
  benchmark now gives the VM a floor of the whole address, which is what the peer has.

The tests in `tests/fastpath/` failed on each of five planted faults: no lease check at the agent, none
at the border, no sender check, no TCP window check outside the established state, and no MSS clamp.
