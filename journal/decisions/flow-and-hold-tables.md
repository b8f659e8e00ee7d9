# Flow, destination and hold tables

## Problem

A region has 25M live flows and, with a 60 s reuse delay, 90M held tuples. The budget is 96 bytes
per flow and 24 per hold. Allocation must be exact, and floors need a count per VM and destination.

## Options

Only the chosen option was built; the sizes of the others are calculated.

| Option | Bytes per hold | Why not |
| --- | --- | --- |
| Keep closed flows in the flow table | about 90 | Four times the budget. |
| Hash table of held tuples, random probing for a port | 18 to 23 | Refuses while ports are free, and gives no count per destination. |
| Bitmap per destination, plus an indexed hold record | 22 + destination | Two more cache misses per connection, for an index that only stray packets read. |
| **Bitmap per destination, 12-byte hold in a queue per tick** | 13 + destination | Chosen. |

A held tuple needs no index. Its bit in the destination's bitmap says that it is held. A stray packet
leaves a record in a separate small table, and the hold looks there when it is due. The TCP window
check also waits until then: the record keeps the range of sequence numbers that it saw. The same
table implements "a tuple with recent stray packets counts as held".

A destination is 32 bytes with one bitmap word and one VM's count inline, since most have a single
tuple. That is the cost that remains: when nearly every connection has its own destination, a hold
exceeds 24 bytes (docs/performance/translator.md).

The price of having no index is that a socket cannot find its own held tuple. A closed TCP flow
therefore keeps its full entry for 2 s, and for the whole hold while the host has at most 1,024
holds. A later reconnect takes a new port.

A hold has since shrunk from 12 to 10 bytes, by a 24-bit destination index and a window whose center and
radius share 16 bits. That saved 2.3 bytes per held tuple: 22.3 with 10,000 destinations, and 29.1 with a
million. Reaching 24 there would need both an 8-byte hold with an escape for large values and a 24-byte
destination that straddles cache lines (calculated: 23.6). Neither was built.

## Timers

A timer wheel needs either links in the flow (8 bytes, and a miss on each neighbour) or stale entries
that stay for up to 7,440 s. Instead each flow has one byte, its next tick modulo 255, in an array
that `memchr` scans every 256 ms. The scan was 1% of the `new_flow` benchmark's profile. Packets do
not touch the timer; a flow that is still active when it fires is scheduled again.

## Own hash tables

`boost::unordered_flat_map` 1.81 has no way to prefetch a lookup, and a miss costs 140 ns or more on
the test machines against about 15 ns when prefetched. The three tables on the packet path are
therefore written here. Everything else uses Boost's.

## Wrong guesses

- Floors were first enforced at allocation only. A unit test showed that a recall could then release
  exactly the blocks that held a neighbour's free ports. The same was possible without a recall, when
  the busiest destination drained and a second one was full of long flows. A pool now keeps enough
  blocks for its floors plus the largest excess of any destination.
- Destination counts were 24-bit fields to fit 32 bytes. They are now whole words, and the inline
  VM count saturates into the side table.
