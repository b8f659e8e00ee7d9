# Bounded work per call in the translator

## Problem

Set-up p99 must stay under 5 ms, and the translator shares its thread with every packet of the host. Index growth was
known to stall, and was assumed to be the worst case. `translator_benchmark --benchmark_filter=longest_call`, with a
million flows that open at one instant, showed that expiry was worse.

| Longest call (16 gateways, 10,000 destinations) | Growth | Idle timers | Close | Hold release |
| --- | --- | --- | --- | --- |
| Before | 35,600 us | 26,400 us | 106,500 us | 42,800 us |
| Linear hashing, intrusive free lists, expiry in slices | 278 | 761 | 46 | 194 |
| Pool evaluation in slices; memory prepared between calls, as by the daemon's thread | 192-196 | 352-411 | 44-48 | 112-119 |
| A limit on the releases per evaluation; the two flow indexes split at different counts | 197-201 | 93-162 | 46-58 | 101-138 |

The machine was shared. What remains under "Growth" is a burst of grants, timed as one call; no packet batch
exceeded 130 us. Checking a grant for overlaps only in the pools that have its address lowered it from 247 to 186 us.

## Growth

| Option | Why not |
| --- | --- |
| Two tables, migrating a few buckets per insertion | Two lookups per packet during the migration, and both tables in memory. |
| Extendible hashing, splitting a page when it fills | With a good hash all pages fill at once: a calculated 7 splits in one batch. |
| **Linear hashing over 16 KB pages, paced by the record count** | Chosen: one split per 640 insertions at most. |

Only the last was built. Doubling first raised the memory to 105 bytes per flow at 40,000 flows. Buckets of 15 three-byte
indexes, in place of 12 four-byte ones, brought it to 92. The price is a limit of 16 million tuples per host.

## Expiry

A slice handles about 384 timers or holds, and the next follows 20 us later. A fixed size would fall behind in a busy agent,
which runs its timers rarely, so a backlog adds 4 to the slice for each flow created since the last one. Expiry is then
late under load, never early.

## Still linear

Removing a VM, withdrawing a lease in use, changing a gateway's timeouts or floor, a handover, and the listings behind
`blocknat flows` and the port metrics each scan a table in one call. These were not measured here.
