# Translator speed

## Roofline

On the test machines a dependent cache miss costs 140 ns or more, and 12-21 ns when many are prefetched
together. An established packet needs two lines, its bucket and its flow. With hundreds of hosts on a thread,
each host's own state, page tables and VM record miss as well. That was the first wrong guess: only buckets
and flows were prefetched, and a packet cost 230-290 ns in the region scenario.

## Changes

Each pair ran at the same time on a heavily shared machine, where identical binaries differed by up to 20%.

| Change | Established, 40,000 flows | New flow | Region connection |
| --- | --- | --- | --- |
| Endpoints by reference, against a store-forwarding stall | no change | no change | not run |
| Link-time optimization of the library (not kept) | no change | no change | not run |
| Timer settings in the VM's cache line, free entries prefetched | not measured alone | not measured alone | not run |
| A short loop for each level of indirection; a prefetchable table of VM counts | 50 to 53 ns | 246 to 250 ns | 2,680 to 1,710 ns |
| Stages overlapped in chunks of 16, inlined parser, shortcut for established flows | 59 to 46 ns | no change | no change |
| Chunks of 32 (not kept) | no change | no change | no change |

All together, 710610a against f20f4f9, alternately on an idle machine:

| Benchmark | Before | After |
| --- | --- | --- |
| Established, 40,000 flows | 51, 58, 56 ns | 39, 42, 42 ns |
| Established, 1M flows | 73, 84, 97 ns | 54, 53, 55 ns |
| New flow | 272, 374, 292 ns | 229, 246, 247 ns |
| Region connection, one run | 2,149 ns | 1,652 ns |

The first access to a huge page stalled the packet thread for 3.7 ms on average in these virtual machines, so a
background thread touches table pages ahead of use once a process has 16 MB of them. Its gain was not measured
alone.

## Second round: cold caches

In the daemon, kernel copies evict the caches between batches, and a connection cost about twice the benchmark's figure.
A microbenchmark with 160 instructions of work per random line (Zen 5, 22 ns of work) decided the design:

| 400 MB table | Dependent load | Prefetch loop alone | One prefetch per item of work | Prefetch loops of 16 between the work |
| --- | --- | --- | --- | --- |
| Huge pages | 204 ns | 6.7 ns | 37 ns | 28 ns |
| Small pages | 395 ns | 12.6 ns | 132 ns | 45 ns |

A prefetch is not free when it misses the TLB. Everything on the packet path therefore belongs on huge pages, the
small per-host objects included, and prefetches belong in short loops.

Each pair below ran at the same time on a heavily shared Zen 5 machine. One binary varied by up to 40% between runs of
the region benchmark, so those pairs are indications only. Rows use different percentiles; compare within a row.

| Change | Established, 40,000 flows | New flow | Region, evicted caches |
| --- | --- | --- | --- |
| Handshakes and closes on the short path | 40 to 35 ns | 260 to 232 ns | not run |
| Every line of a new flow prefetched; the lowest chunks cached in the pool; RFC 6056 port choice | no gain | no gain | 1,880 to 1,130 ns |
| Per-host objects on huge pages | not run alone | not run alone | 1,880 to 1,540 ns |
| Stages that prefetch page addresses | not run alone | not run alone | not run alone |
| Chunks of 64 instead of 16 (32 kept) | 28.5 to 27.3 ns with 32 | no change | 1,260 to 1,170 ns |
| First packets with a colliding tag are prefetched too; second bucket prefetched | 27.0 to 28.5 ns | 178 to 167 ns | not run |
| Three stages instead of six when a batch has one host | 26.2 to 22.7 ns | no change | does not apply |
| Inlining the new-flow functions | no change | no change | not run |
| `-march=x86-64-v3`, or `-O3` without the stack protector (not kept) | no change | no change | not run |

All together, e6e4598 against d097fd4 with the same benchmark source, alternately on an idle Zen 3 machine:

| Benchmark | Before | After |
| --- | --- | --- |
| Established, 40,000 flows | 35, 40, 43 ns | 35, 32, 32 ns |
| Established, 1M flows | 56, 50, 54 ns | 46, 48, 43 ns |
| New flow | 232, 237, 261 ns | 232, 227, 247 ns: no gain |
| Region connection | 1,749, 1,798, 1,647 ns | 1,197, 1,194, 1,250 ns |
| The same with evicted caches | 1,717, 2,219, 1,824 ns | 1,258, 1,272, 1,473 ns |

## What remains

Callgrind counts about 340 instructions per established packet, 1,700 per new flow, and 800 to retire a flow and
release its hold. The guess that a new flow's cost was call overhead was wrong: inlining removed under 50 instructions.
The rest is spread out: port allocation with floors 420, the flow record and limits 310, lookup and rewrite 280,
prefetching 210, SYN options 90. 100 ns would need half of that. The region's profile is flat, with no source line above 5%:
about 30 cache lines per new flow, and up to 13 per packet, of which 8 are the host's own state.
