# The translator's speed

## Problem

When the agent began to share one table with its kernel program, a packet and a new flow cost five times what they had in release 0.1.0, and one
machine no longer carried the region's peak. The targets were 35 ns per packet, 250 ns per new flow and 128 bytes per flow.

A profile blamed instructions, unprefetched cache misses, small pages and sweeps. A connection of eight packets took 21,000 instructions: 4,800 for the SYN,
9,100 for the others, and 7,000 for 15 visits by sweeps.

## Roofline

An established packet needs two cache lines of its table and three of its VM. Prefetched on huge pages, they overlap with other packets' work. What remains
is about 500 instructions: 100 to validate the headers, 130 for the hash and the bucket, 70 for the key and the router's checks, 110 for the TCP window,
and 90 for the rewrite and the counters. The measured 33 ns are 15 instructions per ns, near what a core can issue, so the path is bound by instructions, and a smaller record would not help it.

## Each change

`translator_benchmark` checks every packet. Each row adds one change to the row above. The times are in ns: medians of three runs in random order on a shared Xeon
(Sapphire Rapids) with a load average of 18 to 33. Most runs were within 5% of their median, and the slowest new flow was 18% above it.

| Change | Packet, 40,000 flows | Packet, 1M flows | New flow | Connection, 16 hosts | Of that, timers | Bytes per record |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 108 | 136 | 681 | 2,964 | 997 | 236 |
| Exact prefetch stages, short path, single writer | 35 | 51 | 440 | 2,063 | 983 | 237 |
| Short sweep visits, fewer sweeps of small tables | 37 | 51 | 422 | 1,332 | 299 | 242 |
| Huge pages | 32 | 42 | 348 | 1,216 | 280 | 242 |
| Dense tables | 33 | 44 | 354 | 1,225 | 250 | 128 |
| First port on the short path | 33 | 43 | 320 | 1,170 | 249 | 128 |
| Prefetch of the VM, of further ports and of moves | 32 | 41 | 307 | 1,103 | 234 | 128 |
| The whole port search on the short path | 33 | 43 | 260 | 1,023 | 237 | 128 |
| The last row on a table that kernel programs share | 69 | | 361 | | | 228 |

In the simulated region at 1/20 of its size, one run each on a busy machine, an agent spent 10.7 us per connection before the short path, 6.4 with the first
five changes, 5.2 with the sixth, and 3.6 at the end. Changes of other components landed in between. The outage clock's walk over all addresses for each batch, 1.1 us in an earlier profile, was removed first.

**Stages.** A batch finds each packet's VM, bucket and record in stages of 64 packets, and for a new flow its destination, range and tuple. The result is a hint: the record's key is compared again.
A reply whose hint is wrong searches the table and returns to the short path, without loading its lease. That came last, and saved 4% per packet among 1M flows.

**The short path** calls the same functions as the general one. Its file is compiled with everything inlined, so that the `Context` stays in registers. Only an established segment
of a private table is recorded in place, through the state machine's own first case.

**Single writer.** Without kernel programs, the flow code makes the same stores in the same order, but no atomic operation and no second search, and it compares 16 tags at once.
A flag in the view selects that, where a template would have doubled every signature. An earlier prototype had found atomics worth 5%; once the rest is short, sharing doubles a packet's cost.
`KillTest` kills such a writer 200 times. It fails without the recount, and if a move frees a record before it has the copy.

**Sweeps.** A filter passes the records that a sweep cannot change. The others wait until the lines for their erasure have arrived. The filter alone took the timers from 7,000 to 4,300
instructions per connection; a cheaper hash, a cache of ranges and sweeping tables of 128 records as rarely as large ones took them to 2,300.

**Huge pages.** Simulated hosts share an arena, which a thread touches ahead. A memory file's large tables are collapsed with `MADV_COLLAPSE`, which ignores the mount's options: 64 of 65 MB became huge pages.
That made a private tmpfs and a second crash-safe allocator unnecessary. BPF maps cannot have huge pages. In the region, a prefetch instruction itself was the hottest one, because it waited for the TLB, so the `Vm` objects are in the arena too.

**Density.** A table grows at 78% to a size that its records fill to 52% (50% in the rows above). A shared table below 20 MB keeps the old 55% and 20%, because its free space is what a kernel program
can use without the agent. Both buckets of a VM's last free tuple can now be full, so that also makes the table grow. The prototype had refused that flow, because its search counted as a failed one.

## What port choice, long holds and verified flows cost

Since release 0.2.0, a SYN had grown from 3,150 to 4,830 instructions, of which the search took 1,850. A VM with nearly as many flows as ports tried 88 ports for one without any flow, and found none. TCP detects a collision and
then obtains more ports, so from 192 live flows on it skips that stage unless it has 1.5 ports per flow. UDP always searches, and so does the kernel program: with a dead agent, skipping broke 16 instead of 1 of 230 connections behind a load balancer. Long holds cost TCP one comparison, and UDP one load per probe. Verified flows
cost a TCP or UDP flow nothing until its search fails.

## What failed, or was not built

| Option | Result |
| --- | --- |
| An established segment's own commit for shared tables | 69 to 65 ns, which is not worth a second commit protocol. The atomic operations remain. |
| Opening only the first port on the short path | 23% of the flows needed a second probe, and started again on the general path. |
| `always_inline` in the BPF build too | The frame of `update_outbound_flow` grew by 32 bytes, beyond the limit of Linux 6.1. |
| A library's hash table from lease to VM | It cannot prefetch, and cost 110 ns per reply with 150 hosts. |
| Groups of 64 packets instead of 32 | A packet among 1M flows gains 3%, and a new flow loses 3%. Kept for machines with less than this one's 300 MB of cache. |
| Predicting the cursor after an earlier flow of the same group, and claiming a record without loading it | No gain together, although the profile had 18% of a new flow in the misses that they were meant to remove. |
| Prefetching a third further tuple, with its likely records | 1 to 2%. |
| Keeping the cursor when a random probe succeeds | No gain. A flow needs 1.7 lookups because its destination's ports are nearly all in use. |
| Sweeps every 15 s | Not taken: a stream's long hold would be reported up to 15 s late instead of 7.5 s, to save about 100 ns per connection. |
| Expiry without sweeps | Not built. A timer wheel needs a queue that kernel programs append to, and sweeps also count each destination's tuples and each range's records. Timers are now 23% of a connection, of which erasure would remain. |
| Compact holds | Not built. A closed connection still passes retransmissions and shifts its successor, so it needs both keys and its sequence numbers: 40 of 64 bytes. Moving it to a second array would add a miss to each close and each probe, and convert every pinned table, to save under a third of the memory. |
