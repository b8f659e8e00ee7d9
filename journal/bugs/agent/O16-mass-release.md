# O16: a mass release stalled the agent

**Found by** an independent tester (a model). A tenant released 241,920 leases on one host. The agent overflowed its send queue, lost its sessions, and the controllers lost their leader.

**Causes and fixes.**

1. Every report repeated every released lease, although a controller takes 2,048. A report now has at most 4,096.
2. The agent saved a checkpoint of all its leases after each confirmed part. The checkpoint already marks those leases as released, so that save is gone.
3. It also saved one whenever a sweep released a lease. It now collects releases at most every 100 ms per 8,192 leases. A release is still saved before it is reported (S6).

A first guess was that the checkpoint needed an incremental format. The second fix alone left a neighbour's median round trip at 944 ms; with the third it was 0.6 ms.
In the reproducer (one run), 429 of the neighbour's 430 new flows were answered, against 70 to 84% before, and the blocks were free within 45 s.

**Cost.** None below 8,192 leases on a host. With 240,000, a release is reported up to 4 s later, and each remaining checkpoint stalls the agent for up to 0.4 s.

**Tests.** `ReconciliationTest.ReportsAMassReleaseInBoundedParts` and `CheckpointFrequencyTest`. The latter counts checkpoints, and replaces an expected failure that timed pings.
