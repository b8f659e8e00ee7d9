# The region at peak

## Problem

The first run at 1.5 million connections/s collapsed after 8 s, at 64,000 to 76,000 connections/s per NAT core. The
target is 150,000, with set-up p99 at most 5 ms. Unless noted, figures are from 32-core Zen 3 virtual machines. Their speed
differed by 10% or more from one machine to the next, so only differences within one machine are reliable.

## What the machine costs

Measured on a Zen 5 virtual machine under other load: a dependent cache miss takes 140 ns in a 4 MB set and 360 ns in
4 GB, against 12 to 21 ns when 32 are prefetched together. The first touch of a 2 MB page takes 3.7 ms on average and up
to 20 ms, because the hypervisor backs it on demand. Table growth alone can therefore break a 5 ms p99.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Staged prefetch in translator and border, pre-touched table pages, agent batch interval (measured together) | Collapse at 1.5 million/s | 1.51 million/s for 90 s, nothing failed |
| Log entries paced to about 33/s | Control plane 3.0-3.4 cores | 1.8 cores |
| Pinned CPUs, 300 hosts per process | p50 5.4 ms, p99 35 ms | p50 3.9 ms, p99 26 ms; same cost |
| Pinned CPUs, 250 hosts per process, a slower machine | p50 51 ms, p99 319 ms | p50 5.0 ms, p99 18 ms |
| Pinned CPUs, a process per host at 100,000/s (two machines) | VM processes starve among 3,000 agents: p50 9 s | p50 15 ms |
| 8 agent processes instead of 10 | 89,000 per core, p99 26 ms | 101,000 per core, p99 71 ms |
| Batch intervals from 250/300/750 us to 800/600/900 us (agent, simulator, border), with 12 agent processes instead of 10 | 83,000 per core | 82,000 per core: no gain |

Pinning became the default for runs that need most of a large machine. Small runs stay unpinned, since two of them side by
side would otherwise compete for the same CPUs.

## What failed

- 2.27 million/s on Zen 3: the agents and the VM processes saturate, and retransmissions make it worse (1.96 million/s
  established, 12% failed).
- One 85 s run at 1.5 million/s with 4 VM and 4 router processes fell 27 s behind, with all 8 of them saturated. The
  default is 5 of each.
- On separate machines, a rehearsal at one eighth of the size passed, and the full size did not: 16 borders must each send
  150 MB/s, and the slowest machines dropped packets even with 400-byte replies. Longer batch intervals did not help in the
  rehearsal, which shows a limit on bytes rather than datagrams. Leaving out the slowest machines, together with either
  32 borders or 400-byte replies, passed. separate-machines.md continues from there.
- Default pinning had no effect at first, because the option parser initialized its flag to false. The curves in
  docs/performance.md were measured in that state. A test now checks the workers' affinity.
- A pinned peak run on a machine with other work collapsed and did not recover. Some of its broken flows were reset by the
  NAT while the VM was waiting for the server's FIN, at an age of about 80 s. [tcp-under-loss.md](../decisions/tcp-under-loss.md)
  reproduces that as the documented transitory timeout after both FINs.
- One overloaded, unpinned run with a process per host reported one violation. Its report was not kept, so the kind was
  unknown. cpu-starvation.md follows it up.

## Fewer datagrams, and no stalls

A system-wide profile on an idle Zen 5 machine showed a million datagrams a second at about 9 us each. Half of them went
from 10 agent processes to all 16 borders, because each host chose its own borders. Longer batch intervals had shown no
gain because an agent paced only its link socket and woke for every tunnel datagram.

Rows are single runs of 10 to 28 s on that machine unless stated. Its speed drifted by 15% within an hour, so gains below
5% could not be resolved.

| Change | Per NAT core | Set-up p99 |
| --- | --- | --- |
| Before (e6e4598) | 99,000 | 9.1 ms |
| Borders chosen per socket, both sockets paced, intervals of 400/400/1,000 us, background threads off the packet CPUs (not timed apart: the run between them shared two CPUs with other work) | 127,000; datagrams halved | 5.9 ms |
| Table memory prepared from the first region on, instead of the ninth | 134,000 to 139,000 | 4.6 to 6.1 ms |
| 8 agent processes instead of 10 | 145,000 | 4.5 ms; on Zen 3 one process saturated and refused 0.2% |
| 7 commits/s instead of 33 (control-plane-scale.md) | 153,000; 133,000 once holds expire | 5.2 ms |
| Simulator workers receive twice per batch | No change | p50 0.16 ms lower |
| 100 agent processes: borders drain their backlog before a flush, and workers are sized by datagram rate | From collapse (15% failed) to 77,000 | 24 ms |

On Zen 3 the full scenario then held 4.9 ms, but at only 117,000 per core.

### Shared memory for the stand-in link

On loopback the sender also pays for the receiver's kernel work, so the NAT was charged for delivering packets into the
simulator. Real VMs and network cards exchange packets through rings. The ring was rejected twice on an estimate of 13%,
as code that only the stand-in uses, and the first local pair showed 5.6%. Three alternating pairs on Zen 3 decided it:

| Link (intervals: simulator, border) | Per NAT core | Set-up p99 |
| --- | --- | --- |
| UDP (400, 1,000 us) | 123,000, 135,000, 125,000 | 18, 6.2, 6.5 ms |
| Rings (300, 1,100 us) | 142,000, 154,000, 163,000 | 11, 4.2, 4.1 ms |

This gain belongs to the stand-in's port. It does not make the TAP or kernel path faster, and the tunnel stays on UDP.

The ring is a System V segment, because its ID fits in a datagram and the kernel counts its attachments. That needs no
second socket, descriptor passing or clean-up. Moving cache lines between cores still costs the NAT about 1.2 cores.
Reading in place was not tried.

### Wrong guesses

- Huge pages for the whole heap, through the allocators' settings: no gain in two pairs of runs.
- Deferring the border's flush across loop iterations would have let packets outlive the stall guard. The extra reads now
  happen inside one guarded batch.
- Aligning all processes' batches to one clock would save an estimated 0.7 cores. It was not built: it depends on sharing
  a machine.

## Overload

An agent read 32 datagrams from each socket in turn. That was 13 ms of requests but 2 ms of replies, so overload starved
the replies, and retransmissions did the rest. Replies now get up to two thirds of the time, and a backlog of 1 s limits
new flows to one per 64 packets. A plain "refuse while backlogged" rule would refuse a `curl` beside a bulk download. With
900,000 connections/s offered to one process (`scenarios/region/overload.yaml`), 397,000 were established, the rest were
refused, and none failed or broke.

Bounding the time in a queue (P1) needed three attempts:

1. Discarding any queue that was not empty for 250 ms also dropped short standing queues. Kernel timestamps were rejected:
   they follow the wall clock, and an unstamped datagram reads as new. The timer now restarts when the bytes that were
   queued at its start have been read.
2. The audit flooded an agent that had 2% of a core. The discard loop then ran for seconds, counted as a stall and started
   the next discard, until the host was revoked. The socket now drops arrivals during a discard.
3. Discarding a full buffer still took that agent 1 to 2 s each time, so the buffer stays small while a flood lasts.

## Result

The full scenario gave 135,000 to 138,000 per core on Zen 3, below the 142,000 to 163,000 of the shortened one above, which has
fewer holds and ran on another machine. The translator's cache misses are the largest remaining cost. The unrecorded
violation and the resets under "What failed" are explained in cpu-starvation.md and tcp-under-loss.md.

A second machine gave 133,000 on UDP with 10 agent processes, and 154,000 on rings with 8. The rings' gain was not isolated
in a full-length run.

## Link-time optimization: no gain

`-flto=thin -march=x86-64-v2` against the plain build, in four alternating 8 s runs at the peak rate: 123,000 to 139,000
connections/s per core against 122,000 to 143,000. Both follow the host's contention, and runs with equal contention are
within 1%. The hot paths already share translation units, and the rest is cache misses and kernel time. Not adopted.

## A suspected regression before the release

One machine sustained only 1.75 million connections/s, and 260,000 in the overload scenario, against 2.26 million and
374,000 before the probation work. Three alternating runs of 0d7db0b and a102ed5 on another machine showed no
difference: both carried 2.26 million, and 384,000-425,000 against 383,000-467,000 in overload. The TAP comparison with
nftables had likewise fallen from 1.9x to 1.6x on its machine, and alternating runs gave 1.7x to 1.9x for both commits.

## Longer runs of release 0.1.0

These have not been repeated with a later version.

| Command | Result |
| --- | --- |
| `blocknat sim run scenarios/region/peak.yaml --hosts-per-process 300` | 1,509,938 connections/s with 25.4 million live and about 499,000 leases, at 148,000 per NAT core and a set-up p99 of 4.2 ms |
| The same with `--rate-scale 1.5` | The agents saturate at 2.1 million connections/s and refuse the rest |
| `bench/region/sweep.py --scenario scenarios/region/overload.yaml` | One agent process that is offered 901,000 connections/s establishes 216,000 to 457,000 and [refuses](../../src/agent/README.md#failure-detection) the rest. No flow breaks. |
