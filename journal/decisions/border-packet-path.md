# The border's packet path

## Problem

A border should cost 10 ns per packet at 500,000 leases. The first version took 58-78 ns. All figures
here are from a heavily shared machine, so differences below about 25% are noise.

## Changes, with `border_benchmark` (Zipf traffic, 8 endpoints)

| Change | Outbound (ns) | Inbound (ns) |
| --- | --- | --- |
| General parser, `boost::unordered_flat_map`, prefetch inside the parse loop | 58-81 | 58-65 |
| Read only the fields needed, flat Fibonacci-hashed indexes, huge pages, prefetch in its own loop | 11 | 25-31 |
| Flat table of open bundles instead of a hash map | | 21-30 against 21-31: no measurable gain |
| One more pipeline stage for the host lookup | | 20-26 against 18-25: reverted |
| The holder's address in the slot, and a prefetch of the address index | 11-19 against 14-15 | 14-15 against 15-25 |

The four changes in the second row were made together, so their separate gains are unknown. The
profile before them had half of the parse loop's samples on the prefetch instruction, which points to
page walks, and a third on loads of structs that had just been stored field by field.

The last change came from the running cluster, not the benchmark. With 16 borders sharing a cache,
each batch starts cold, and an inbound packet took 230 ns. The host table was one of three dependent
misses. A benchmark with a warm cache hides that.

The border no longer verifies the IPv4 header checksum of plain TCP and UDP packets. Agents do, in
both directions.

Looking up 256 packets together, and prefetching 32 slots while the previous 32 are forwarded (13f5b28), gained
nothing in three alternating runs on an idle Zen 3 machine, and was reverted. With Zipf traffic, outbound took
12.0-13.1 ns against 11.8-13.0, and inbound 18.3-19.6 against 18.9-22.5.

## Bundles

A bundle is plain Geneve frames back to back, each ending where its IPv4 packet ends. A length field
was considered and dropped: segmentation offload would make it wrong, and without it a single frame is
standard Geneve that the fast path can share.

A full bundle is sent at once and its buffer reused while it is still cached. A randomized test found
that such a bundle could overtake an earlier oversized record for the same destination.

## Batch interval

At 450,000 connections/s with an interval of 250 us, 16 borders took 4.6 cores. The workers spent 63%
of that in the kernel, 17% in context switches alone, and 20% in the border's own code. The cost is
per wake-up and per datagram, so the interval is the lever.

| Interval | Border cores, two runs |
| --- | --- |
| 250 us | 4.1; the other run fell behind its offered load |
| 750 us | 3.6, 3.8 |
| 1,500 us | 3.6, 2.7 |

The machine was too busy for these to be more than a trend, or to show the cost in latency. 750 us
comes from the budget: a connection's set-up crosses a border twice within 5 ms.

## TUN writes

Uploads through the user-space path stalled at 1.2 Gbit/s while downloads reached 6. Each tunnel
datagram was written to the TUN device by itself, so TCP segments were never merged. Queueing a whole
receive batch costs a copy and gave 5.8 Gbit/s.
