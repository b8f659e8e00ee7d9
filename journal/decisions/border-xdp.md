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

XDP is off by default: the gain is small, and no physical NIC was available to test it.
