# Store recovery: S2 to S4

## Problem

Plain etcd loses a committed write when one member returns with an old disk while another lags. The
first rules against that (S2 to S4) were argued but had no model. The model was written first, and the recovery
core while its counterexamples were being worked through.

## Corrections to the first rules

| Original rule | What goes wrong | Correction | Found by |
| --- | --- | --- | --- |
| A bare majority reads the borders' revisions. | A paused leader holds a report from the disk that was rolled back. After the cold start it sends its entry to the borders and completes its watermark. | Borders durably promise the new epoch and stop counting for earlier ones. | Reasoning; `WEAK_NO_BORDER_PROMISE` confirms it |
| Rejoin if the others have a quorum. | A seed that was paused before anyone joined has a quorum of one forever. After a later epoch, a controller that lost its disk joins it. | Only the processes that a seed counted may join it, until a majority votes. | The model's first counterexample led to it; `WEAK_JOIN_ANY_SEED` |
| (None) | A cold start is abandoned after the borders promised, so they never count for the running epoch again. | Controllers follow a border's promise into a new cold start. | Review of the watermark code |

Wrong guess: that one old disk is harmless together with any number of empty ones. The model found a
stale seed that completes with an old disk's promise after the only other holder of a newer epoch was
emptied. It also found two successive old disks inside one slow cold start. The stated assumption is now
"one old disk, or any number of empty ones". Beyond the model, the code counts only promises heard in
the last second, and stops when a reachable border shows a later promise.

| Spin configuration | States | Time |
| --- | --- | --- |
| Two cold starts, 1 border | 6.9 million | 23 s |
| One cold start, 2 borders | 1.5 million | 5 s |
| One cold start, 3 borders (run once, not in CI) | 11.2 million | 44 s |
| One cold start, 4 borders | not finished in 150 s | |
| Progress, two cold starts, 1 border | 2.5 million | 6 s |

## Empty border disks

The model got borders that lose their disks, and one old controller disk together with empty ones. It showed
two ways in which the code could lose a revealed commit:

| Counterexample | Correction | Macro |
| --- | --- | --- |
| A border promises, loses its disk, and helps the old epoch to reveal an entry. The seed then counts the delayed report of that promise. | Two rounds from the same boots, as in S7. They cost one round trip and one 10 ms poll. | `WEAK_ONE_ROUND` |
| After the cold start, a border loses its promise with its disk and completes a paused leader's watermark. | An unconfirmed border does not count in S2. | `WEAK_UNCONFIRMED_REPORT` |

The counterexample behind "one old disk, or any number of empty ones" was also a stale promise. With two
rounds the model holds for both at once, so that restriction is gone. One old controller disk together with
one old border disk is still two old disks: the S2 and S3 quorums of borders share only one node.

A cold start also ignored agents, although they may be the only nodes that show a newer revision. Borders now
report the newest revision in any probe.

| Spin configuration, every border may lose its disk (run once; the tests use fewer) | States |
| --- | --- |
| Two cold starts, 1 border | 21.1 million |
| One cold start, 2 borders | 10.2 million |

## How to continue from the freshest log

- `--force-new-cluster` drops entries past the saved commit index. Its source also shows that it keeps
  the cluster ID and ignores learners in the snapshot.
- A second copy of the log in our own format needs no knowledge of etcd's files, but adds a replication
  round and an fsync to every grant. Not built.
- Chosen: read the write-ahead log and write a new data directory. The cluster ID is stored only in the
  log's metadata record, so it can be the epoch, and etcd then fences absent members by itself. The cost
  is a dependency on the disk format. The store tests pass on 3.4.23 and 3.5.16; other series are refused.

## What etcd did differently than expected

- **A learner took 6 s to serve.** It proposes its own attributes and waits to apply that entry. When the
  leader's snapshot already contains the entry, the wait runs to its timeout. Restarting the learner once
  after the snapshot cut the join from 6.05 s to about 0.2 s.
- **A lone seed took 245 to 420 ms to elect itself.** etcd skips all but one tick of the minimum election
  timeout, but the timeout is random up to twice that. A Raft `TimeoutNow` message cut it to 65 ms in the
  one start that was examined.
- **3.4.23 cannot replay a record of 10 MiB**, whatever `--max-request-bytes` allows (read in its
  source). Entries are limited to 9 MiB, and a test cold-starts with one of that size.
- The client speaks gRPC, not JSON through the gateway, which would make a second TLS call inside etcd and
  encode checkpoints in base64. The two were not compared.

## Partitions without root

Go never uses a proxy for loopback addresses, and etcd does not bind its source address, so a filter at
the receiver cannot tell peers apart. etcd does accept `unixs://ADDRESS:PORT` peer URLs, which dial a
socket in its working directory. With `--link-faults`, the controller relays those sockets. Figures from
such local clusters include that extra hop; a deployment does not have it.

## Slow disks

With 20 I/O operations a second, the seed's event loop was silent for 1.2 s while it synced its adoption.
Its peers timed it out and were about 100 ms from proposing a new epoch, which on a slower disk would
repeat forever. A seeding peer now gets 4 s.

## Two controllers die, and one returns

The survivor waited 1 s for the dead peer's timeout and 300 ms for an election. The seed then waited another 300 ms
for the same absent peer. Runs on a loaded machine:

| Change | Time without grants | Convergence in `controller-majority-loss` |
| --- | --- | --- |
| None | 2.1-2.7 s | 1.16 s |
| A closed session forgets the peer; the survivor skips the second wait | 1.4-1.8 s | 1.11-1.39 s |
| Instead of that skip, the wait counts from the peer's disappearance or the controller's start | 1.0-1.8 s, once 3.0 s | 0.76-0.91 s |

The first attempt did nothing for the scenario, because there the restarted controller wins the tie and seeds.
