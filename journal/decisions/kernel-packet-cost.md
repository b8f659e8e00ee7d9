# The cost of the agent's kernel programs

**Problem.** The programs took about 1,600 ns for each packet of `busy-host`, nearly all of the hypervisor's distance to the floor without NAT. The target
was 1.35 times nftables for hypervisor and border together.

## Roofline

The profile was mapped to source lines through the JIT's line information. The first guess, instructions and helper calls, was wrong: most samples are on
a few loads, each of which misses the cache and the TLB and waits for the one before.

| µs per connection of seven packets, before | | Can it shrink? |
| --- | --- | --- |
| Bucket lines and records | 3.3 | Only by overlap. BPF arrays have 4 KiB pages, and the two directions run on different CPUs. |
| Hash maps: interface, lease, direct address | 0.9 | Yes |
| The VM's state, counters, table header and first-packet record | 1.2 | By overlap |
| The probe of the guest's checksum position | 0.6 | No. It protects P1, and this kernel makes it compute the checksum. |
| Copying, scanning and rewriting TCP options | 0.8 | Mostly |
| Eleven reads of the clock | 0.4 | No. A coarse clock would shorten deadlines that protect P1, and the egress permit needs `CLOCK_BOOTTIME`. |
| The dispatcher | 0.2 | Mostly |
| The rest, with `bpf_skb_adjust_room` | 3.7 | Spread thinly |

The floor is 16.4 µs for the hypervisor and 7.4 for the border, and nftables takes 35.3 together. The target therefore leaves about 2.3 µs for all NAT work, less
than the bucket misses alone. It cannot be met with one packet per call. The vhost-user path has batches, and can prefetch.

## Changes

Each row includes those above it. Medians and ranges of three alternating runs at 8,000 connections a second with direct egress, on three CPUs of a busy
machine. The second column divides the programs' samples by those of the TAP's write path in the same run. Neighboring rows overlap, so each gain is an estimate.

| | Hypervisor without its daemon, µs per connection | Programs, relative |
| --- | --- | --- |
| Before | 24.7 (24.3-26.2) | 1.96 (1.86-2.04) |
| One-word caches in front of the three hash maps | 24.0 (23.0-26.3) | 1.88 (1.86-1.90) |
| The clock first, then discarded loads of the lines that later steps need | 24.1 (23.4-24.7) | 1.77 (1.61-1.79) |
| Usual TCP options read in place; no rewrite if the MSS fits | 23.6 (22.9-23.6) | 1.65 (1.47-1.78) |
| The dispatcher's index as a constant | 23.4 (22.4-25.6) | Not measured: `perf` confused the programs' symbols |

- **Caches.** The daemon writes them after the map, from `BpfMap`'s change handler, so no caller can forget one. A cache that the programs fill was rejected: a
  fill can follow the daemon's erasure. They are a new pinned map, which each start clears, because 0.2.0 may have run in between.
- **Discarded loads** stand in for a prefetch instruction. They overlap only within the CPU's reorder buffer, and never across a read of the clock or an atomic operation.

**Not built.** A cache from a packet's hash to its record would skip the private index, about 0.4 µs per connection. An [earlier one](kernel-fast-path.md) lost 3% at a
million flows, and with real round-trip times its own line is as cold.

## Result

Three later alternating rounds, on a quieter machine, in µs per connection with direct egress and the border's tc program. The agent's daemon, which other changes
made cheaper, accounts for 0.8 of the gain.

| | Hypervisor | Border | Together, against nftables |
| --- | --- | --- | --- |
| Before | 17.0 (16.4-19.7) | 5.6 | 0.93x |
| After | 15.1 (14.2-15.4) | 5.8 | 1.00x |
| nftables | 15.7 (14.9-18.0) | 5.3 | |
| No NAT | 9.6 (9.0-9.9) | 4.2 | 1.52x |

**An average host misses its target too.** At 500 connections a second, in one run each, the kernel's part was 52 µs per connection against 56 for nftables, and the
daemon added 9. That is 4.6 ms a second in 65 wake-ups, each with cold caches: sweeps, border probes and the poll of the counters. No function had over a tenth of it.
