# The state leaves the main thread

Fixes N267. The target is 10,000 hosts, 200,000 VMs, 48 borders and 2 million leases, and the large size has 600,000 VMs and 5 million leases.

## Problem

A full resync at the target took 46 s or did not end. A snapshot had 56 MB. The leader copied it twice for each empty border on its event loop, and
repeated it after 0.7 s, while a border needed over 2 s to apply it. That border also asked a peer after 100 ms, which encoded a snapshot on its own loop,
fell silent, and was asked again after 0.5 s. Checkpoints, history segments, backups and state files were encoded on the loops too.

## Roofline

The target has 11.3 million blocks. A border needs 181 MB for their slots, 23 MB for their states and 80 MB for the leases by address and by host.
Writing that once takes about 30 ms at 10 GB/s, and a snapshot of 25 MB takes 20 ms through TLS. So an empty border could serve after about 0.1 s.
A restart has a higher bound: 10,000 TLS handshakes at about 1 ms on each side are 20 core-seconds.

## Decision

- **Copies share memory.** The blocks of each address and of each host, and chunks of the resource tables, are copied at their first change.
  A copy of the state then costs about 22,000 reference counts. The head and the revealed state share memory again after each 256 KiB of entries.
- **Cores start tasks and poll for their results** (`base/task_runner.h`). The daemons supply threads. The deterministic simulation delays each task by up to
  300 ms, and the unit tests for as long as they like. No result calls back into a core, so abandoning a task needs no protocol.
- **Snapshots move in acknowledged chunks** of 256 KiB, from one sender, which announces a transfer while it still encodes. Each timeout concerns one chunk. A
  border of 0.2.0 still gets a whole snapshot, with a timeout that grows with its size.
- **A border's task also installs the slots,** in place. Slots may always be ahead of the reported revision, and a second table would take another 181 MB.
- **Borders keep VMs encoded,** in 4,096 shards. They need them only to return them to controllers that have lost their disks (W22).
- **Leases are packed** as differences in format 3, which no node of 0.2.0 reads.
- **Backlogs run in steps:** 128 KiB of entries, 64 pools, or 4 ms of an API request.

Rejected: a heartbeat thread, which would keep a leader with a hung loop in office. A fork for snapshots stalls every thread of a large process. Sharding the
log is still unnecessary: the leader's loop is 30% busy at 16,000 changes a second.

## Measurements

[The manual](../../docs/performance/control-plane.md) has the alternated runs on an idle machine. The steps below are single runs on six CPUs of a busy machine, with 8 borders
at the target and 4 at the large size. The changes within one row were not measured separately.

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| Shared copies, tasks, chunks, packed leases, encoded VMs | An empty border serves | 2.25 s | 0.61 s |
| | All borders in a full resync | 21.0 s | 4.9 s |
| | Grant p99 | 102 ms | 38 ms |
| | Peak memory of a controller; a border | 1,213; 638 MB | 901; 479 MB |
| No copies of the VMs in the API; [pools by host](incremental-pools.md) | Peak memory of a controller | 901 MB | 835 MB |
| API requests in steps (after: the idle machine) | Stall by `get gateways`; `top`; a scrape | 678; 367; 481 ms | 31; 25; 70 ms |
| Threads for a backup (after: the idle machine) | `backup save` | 1.6 s | 0.6 s |
| Large size: a limit on the pools built in one step, a faster pool build, more frequent checkpoints, a reserved descriptor table, jitter on borders' compaction | First grant after a restart | 7.7 s | 5.1 s |
| | Longest stall of a controller in a restart | 689 ms | 266 ms |
| | All hosts in a full resync (worse) | 9.4 s | 10.9 s |
| | Peak memory of a controller (worse); a border | 1,448; 825 MB | 1,674; 621 MB |

## What failed, and what remains

- Huge pages for all of jemalloc (`thp:always`) with twice the load generator's threads changed no restart time (2.40 s against 2.20 to 2.61), and cost 170 MB.
- The first version left stalls of 1.1 s. They were no snapshots: the API built two maps of every VM at each load, and the start-up report built every pool.
- A border's kernel table was meant to be filled on four threads. Its egress hints share words between addresses, so it is still filled on the main thread, once at the
  start and after each snapshot. The benchmark's borders have no kernel table, so that stall is not measured.
- A restore, and the RevokeAll that follows it, still process the whole state on the loops. So does a request for a manifest's size: an apply of 60,000 VMs.
- Most of a restart's CPU time is in OpenSSL's handshakes. Session tickets that survive a restart were not tried: a resumed session skips the check of the certificate.
- The store reads nothing until a second member has joined the new epoch, about 0.7 s. Decoding a local checkpoint meanwhile was not tried.
- A border's 300 MB would need slots only for leased blocks, which costs each packet another cache miss.
