# Opening flows in the kernel

**Problem.** Each flow's first packet went through the daemon: a copy into the ring, a wake-up, and a
second socket buffer on the way out. A UDP connection cost 3.6 times an established packet although it has
only two, and nftables SNAT was only 1.45 times dearer.

## Options

| Option | Verdict |
| --- | --- |
| Keep the trip and batch harder | The batches were already those of a saturated core. |
| A second allocator in the kernel | Not built: floors, limits and holds would exist twice. |
| Ports reserved toward every destination at once | Not built: a port serves many destinations, so a VM with one block would run out after 64 flows. |
| **The one allocator reserves tuples, and the program uses them in order** | Chosen. |

A reservation belongs to one VM and protocol, and is of one of two kinds:

- **Toward a destination** to which the VM already has four tuples. These are ordinary results of
  `allocate_tuple`, so floors, port limits and holds apply unchanged.
- **Toward any new destination**, one for which the host has no flow, hold or stray packet. Every port is
  free there and within the floor, so the ports are random draws that only keep their block leased.

A reservation is sized for 2 s at the last one's rate (4 to 4,096 ports, never more than are in use) and
expires after 4 s. There is no refill message: when it runs out, the next first packet reaches the daemon,
which renews it.

## What keeps it exact

| Hazard | Answer |
| --- | --- |
| The program opens a second flow for a socket whose flow is only in the daemon (closed, taken back, or beyond the table) | Each such flow leaves an *exclusion*, its 10-bit tag, in the bucket that the program reads anyway. A full bucket counts them instead. A false match only costs the old trip. |
| A "new" destination has a held tuple | Destinations and stray records have exclusions too. |
| The daemon and a program decide on the same socket or destination at once | One lock per host, under which the daemon first adopts the queued flows. A program that cannot get it passes the packet up. Locks per reservation were rejected, because new destinations span VMs. |
| Reserved ports cause a refusal | A failed allocation cancels that destination's reservations and tries again. |
| A block is released, drained or withdrawn (S6) | Reserved ports count as held tuples, and those changes cancel them first. |
| Per-VM flow and rate limits, and the flow log | Gateways that use them get no reservations. Neither does a host whose tables are half full. |

## What each step gained

Hypervisor CPU per UDP connection, expiry included, with the builds alternating on a loaded machine. Compare
only within a row.

| Change | Before | After |
| --- | --- | --- |
| Reservations, with the per-packet changes of [the fast path](kernel-fast-path.md), which are worth about 400 ns | 6,571 ns | 5,039 ns |
| The daemon indexes an offered port's public key, with prefetching (two runs) | 5,039 and 5,667 ns | 4,733 and 5,213 ns |
| At most 4,096 ports instead of 256: flows to new destinations that the kernel opened | 63% | 94% |

The separate 128 KiB index of offers removes a load that had 19% of the outbound program's samples; it was not
timed alone. What remains is spread out: about 1.3 µs in the daemon (reserve, adopt, expire, hold, free; no
function above 0.12 µs) and two dependent cache and TLB misses in the program.

## Wrong guesses and bugs

- The first journal entry rejected delegated ports because limits would exist twice and refusals would be
  inexact. Reserving through the allocator avoids both. Its estimate of the gain, a quarter, was right.
- With 256 ports, a burst of 256 packets behind an empty reservation all took the slow path.
- When both keys of a flow hashed to one bucket, the program chose the same free reference twice. The
  differential test, whose table has 64 buckets, found it.
- The two paths now choose ports in a different order, so that test compares packets through a bijection of
  tuples, and checks that it is one.

The tests failed on each of four planted faults: no exclusion check, no lock in the daemon, no cancellation
before a refusal, and a wrong `CHECKSUM_COMPLETE` correction.
