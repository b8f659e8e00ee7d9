# The border's kernel tables, and XDP

## Problem

A reply needed two hash lookups and a slot, after the kernel had built a socket buffer for it. Updates of the hash maps were system
calls that could fail and were not retried, and the routes of 3,000 hosts were polled 32 at a time.

## Design

Every table is now an array that the daemon maps: addresses with eight fixed probe positions, 16-byte slots that name their host's
entry, and 32-byte host entries with the next hop. One source compiles to an XDP and a tc program. tc is always attached and gets
what XDP passes, so XDP needs no answer of its own to an egress device without XDP, or to a destination that the kernel must route.

A slot that holds the next hop too would save one access. It was not built: it doubles the table, and a moved route would rewrite
every slot of its host. In a profile, the second most expensive address, presumably that access, had 16% of the thread's samples.

## Results

`border_kernel_benchmark`, in ns per packet. Measured on one AMD EPYC virtual machine, alternating; three runs of the old release and two of
the new one. The old release was built with the same benchmark source, less the XDP option.

| Program | Direction | Uniform over the leases | Zipf | One lease |
| --- | --- | --- | --- | --- |
| tc, release 0.1.0 | Inbound | 1,342-1,472 | 1,199-1,327 | 647-717 |
| | Outbound | 1,229-1,314 | 1,020-1,070 | 622-666 |
| tc | Inbound | 941-1,071 | 919-995 | 656-661 |
| | Outbound | 921-1,022 | 825-924 | 546-693 |
| XDP | Inbound | 847-1,008 | 923-955 | 285-342 |
| | Outbound | 906-1,000 | 847-945 | 278-353 |

The arrays alone gain 1.3 to 1.4 times on uniform traffic. XDP halves the fixed cost, but adds at most 10% at 500,000 leases, and the
target of five times is missed. About 600 ns of each packet is waiting for memory. The likely cause is the slot: 32 MB of 4 KiB pages
under nested paging, so a miss also walks two page tables. A program can neither prefetch nor ask for huge pages, and the
user-space forwarder, which does both, pays 15 ns for the same lookup. The next thing to try is therefore a batch: AF_XDP, or a denser
table.

The guess that XDP's gain would add to that of the arrays was wrong. Under tc, the processor probably overlaps part of the miss with the
work on the socket buffer.

## Batching the cache misses

The benchmark above slept between bursts, so every burst began on a halted virtual CPU with cold caches, which a saturated border
never has. It now keeps the CPU busy, and the same XDP program took 420-530 ns instead of 850-1,000. Figures before and after this
point are not comparable. A profile of that program on a loaded machine, per reply:

| Part | ns |
| --- | --- |
| The slot's cache miss | 250 |
| The host entry's | 27 |
| The rest of the program, and its helpers | 145 |
| veth, the redirect and the thread | 205 |

So the flat slot, which was the plan, could save 4%. It needs 32 bytes, because a lease ID has 53 bits or more. Random reads in user
space on the same machine show that the larger table would cost more than that, and that overlap is worth more than any layout:

| Table | 2 MB | 4 MB | 8 MB | 16 MB | 32 MB | 64 MB |
| --- | --- | --- | --- | --- | --- | --- |
| One read at a time, ns | 25 | 68 | 133 | 173 | 204 | 265 |
| The same on huge pages | 21 | 47 | 134 | 140 | 159 | 171 |
| 16 independent reads, ns each | 4 | 5 | 18 | 27 | 30 | 33 |

The guess that page walks dominate was wrong: huge pages save a fifth. An XDP program sees one frame, but the kernel runs a *devmap*
program on up to 16 redirected frames in a row. So the first program only records the slot's index, and the second one's first run
loads all of them. The second cannot pass a frame to the stack or change its interface, so the first must know the egress without
the slot. That is the hint. Uniform traffic, ns per packet, alternating with the single program on the loaded machine:

| Version | Inbound | Outbound | One lease, inbound |
| --- | --- | --- | --- |
| One program | 416-511 | 461-653 | 253-268 |
| Two, and a hint per slot | 337-522 | 281-481 | 271-296 |
| A hint per 64 slots, and the host entries loaded in a batch too | 225-399 | 340-361 | 288-290 |

The hint per slot lost: its 500 KB missed the cache too, for 160 ns of a 660 ns profile, because the slots stream through the same cache. The
group's hint takes 8 KB, and the batch of slots then costs 70 ns per packet. The second program costs about 25 ns where nothing misses.

On an idle machine the result is 233 ns inbound and 249 outbound, against 1,562 and 1,482 for 0.1.0, 935 and 875 for tc, 196 with one
lease and 121 for a bare redirect. The single program was not run there. Reading the clock once per timer tick was part of the split,
and removed 17 ns of helpers from the profile.

What the design gives up:

- A group whose hosts are behind different interfaces has no hint, so a border with two underlay links reads each slot in the first
  program. It is then about 25 ns slower than the single program was. A bond has no such cost. Choosing among equal links by the
  flow's hash would fix that, and was not built.
- A packet for a free block in a hinted group is dropped in XDP and counted, as the daemon would. Revoked blocks clear the hint.
- The first frame with a stale lease gets no "fenced". The CPU then checks leases in the first program for a second.
- Up to 16 frames per CPU are dropped if their route changes between the two programs.
- There is no `XDP_TX`. The kernel keeps one program for a device's whole queue, so a frame that was redirected in any other way would
  skip the lease check of its neighbors.

## The retransmissions, and the default

Each simulated run with XDP had retransmitted about 3,500 packets. In a run with 6,999, the border's two veth devices counted 6,943
`tx_queue_0_xdp_xmit_errors`, and at half the rate neither counted any. A redirect bypasses the queueing discipline, so it loses what
does not fit the peer's ring of 256 frames, and the simulator drained that ring only every 2 ms. Checksums and segmentation were not
involved. With the simulator's ports changed, a run on two loaded CPUs still lost 87 of 1.5 million frames that way.

A NIC drains its ring at the line rate, so XDP is now the default on PCI devices. Virtual devices keep tc: besides the ring, their
peers lose segmentation offload, and veth drops every redirected frame unless its peer has NAPI. The border asks the kernel what each
device can send, and leaves a frame whose checksum may be unfinished to tc. No physical NIC was available to test it.

The default went back to `off` the same day. The audit found that XDP dropped every full-size outbound packet, which all XDP tests had missed,
and six drivers restart their queues at the first attach. A default that no physical NIC has run is not a safe one.

## The default is `auto`

The missing evidence was a real driver. A development cluster ran on Debian's Linux 6.12 under QEMU 10, with both of the border's veth pairs
replaced by emulated Intel 82576 NICs on two hubs, so the `igb` driver ran both programs. This was one manual run, and is not in the tests.

| Check | `--xdp auto` | `--xdp off` |
| --- | --- | --- |
| Interfaces selected | 2 | 0 |
| 2 MB of TCP each way, before and after a kill of the daemon | Intact; the second program ran for all 3,240 forwarded frames of the first | Intact |
| UDP payloads of 0 to 29 and 1,400 to 1,472 bytes | All | All |
| 3,000 bytes, above the emulated link's MTU but within the host's | Lost | Lost |
| Link reset at the first attach | 1 s per NIC, in turn | None |

- The attach is asynchronous, and the border was already healthy when the links went down. It withdrew itself until they returned, as for any
  link failure. The changelog therefore says to drain a border for that upgrade.
- The first attempt lost each tunneled ACK, until transmit checksum offload was off on the emulated NICs. They probably checksum the outer
  header whatever offset the driver gives. That was not confirmed.
- A bond stays on tc. A frame's `ingress_ifindex` is its port's, which the program does not know.

**A new lease at a lagging border.** As ported, the second program dropped the first frame of a lease that the border did not have yet, since it
cannot pass a frame to the daemon. The host then got no answer, and its SYN waited a second. Lease IDs only increase, so the first program
now passes any frame whose ID is above the newest installed one. That is one comparison with a cached word. Only a frame of a lease that has ended is still
dropped without an answer, once per CPU and second.
