# Lease history

## Problem

An abuse report names a public address, a port and a time, often weeks old. The replicated log is
trimmed within minutes, and it can carry 100,000 lease changes a second. The history must not slow
grants, grow etcd, or push a controller over 500 MB, and a lookup should take under a second.

## Options

| Option | Outcome |
| --- | --- |
| Keep it in etcd | Not built: the store's size has to stay flat. |
| One indexed SQLite row per lease | Not built: we expected the index updates to cost about a core at the peak rate, for queries that run a few times a day. |
| Segment files of a snapshot and raw log entries, replayed through `ClusterState` (701d89b) | Exact, with no second interpretation of the log. At region size each rotation and lookup built another full state: the controller's peak rose from 410 to 580 MB, and a rotation took about a second of CPU. |
| Segment files of a snapshot and each entry's effects (4e4b074) | Chosen. |

An entry cannot be read alone: lease IDs come from a counter, and a registration revokes leases that it
does not list. The controller already computes those effects for its own indexes, so the history stores
them. A lookup streams one segment twice, first to find the holder and then to collect only that host's
VMs. Rotation takes the live state's snapshot.

A lookup in a young segment took 413 ms with replay (shared machine) and about 130 ms afterwards (quiet
machine), so the two are not directly comparable. In a full synthetic segment at region size, a lookup
took 111 ms of CPU with 2,000 changes per record (2.2 million changes) and 292 ms with one (550,000).

Wrong guess: we rotated by replaying on a worker to spare the event loop a snapshot encoding. Once
snapshots were cached, that encoding was about 10 ms, and memory was the real limit.

## Gaps

The history is not replicated by consensus. Each controller records what it sees, and drops records
rather than block. That is acceptable only if an answer never hides a gap, so coverage is derived from the
files: a segment covers its start to its last intact record. A response with a gap makes the client ask
the other controllers.

Forcing timestamps to be monotonic was rejected, because one leader with a clock a year ahead would
spoil the following year. The first version ignored a clock that stepped back and claimed a complete
answer; that period is now reported as a gap.

## VMs that left during the lease

The first version listed the VMs declared at the queried time. An agent that is cut off from the controllers
goes on serving a deleted VM, so that answer could omit the sender and name only its neighbors. The log does
not say when an agent applied a deletion, but a lease's grant is a bound: an agent that has the lease has
every earlier deletion. A lookup now reads backward to the grant and lists each VM that left since, with the
time. A floor's lease can last for months, so the search stops after 64 MiB and then says where it stopped.
Carrying the departures in each segment's snapshot would avoid that limit, but adds unbounded state to every
long lease; it was not built.

## Ninety days

With 3,000 hosts, 60,000 VMs and 501,000 leases at 16,000 changes a second, a full segment took 46.5 MB for
2.27 million changes: 20.5 bytes each, the snapshot included. Zstandard at its default level on closed segments
gives 16.0 MB, or 7.1 bytes. With the owners of per-VM leases, the same run gave 24.6 and 8.6 bytes.
A columnar layout was not built: we estimate a floor of about 5 bytes for the block and its
holder. Deleting by age was rejected, because one wrong clock would erase the history; the limit stays a size,
and an alert projects how many days it holds.

## Large snapshots and failing writes (N246)

One limit of 64 MiB covered everything that waited for the disk, snapshots included. A larger snapshot therefore made
the next entry overflow it, and each retry wrote another snapshot and deleted older segments for it. Three more limits
had the same assumption: the reader rejected a frame above 256 MiB, a segment closed at 32 MiB of records however large
its snapshot was, and one large segment used up a search's budget, so that continuing with `until` made no progress.

Raising the limit would have kept the loop for a disk that fails. Now a failed write stays queued and is repeated, so
it causes neither a gap nor a snapshot. Records wait up to 256 MiB, and snapshots are limited to three of any size. Old
segments are deleted only after a new one is durable. The cost is that memory, and that a disk which something else has
filled is no longer freed by deleting history. The file format is unchanged.

With 600,000 VMs of the longest names and 5 million leases, a snapshot was 277 MB, and the history had no gap. In one run
on a loaded machine, its encoding took 0.4 s of the main thread, and a lookup 13 s, because it decodes whole snapshots.

## Old values and rollback

Writing the previous version into each log record would double the size of a large apply. The previous version
of a change is always in its segment's snapshot or an earlier record, so `changes` reads the segment a second
time instead, and this also works on the history of 0.1.0. A rollback compares contents, not generations:
otherwise undoing the second of two changes would make the first impossible to undo.
