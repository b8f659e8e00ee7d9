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
  32 borders or 400-byte replies, passed.
- A simulated rack switch, for a process per host on separate machines, was not built. Agents would have to send tunnel
  packets to a relay, which no real deployment needs.
- Default pinning had no effect at first, because the option parser initialized its flag to false. The curves in
  docs/performance.md were measured in that state. A test now checks the workers' affinity.
- A pinned peak run on a machine with other work collapsed and did not recover. Some of its broken flows were reset by the
  NAT while the VM was waiting for the server's FIN, at an age of about 80 s. [tcp-under-loss.md](tcp-under-loss.md)
  reproduces that as the documented transitory timeout after both FINs.
- One overloaded, unpinned run with a process per host reported one violation. Its report was not kept, so the kind is
  unknown. The other overloaded runs reported only broken flows.
