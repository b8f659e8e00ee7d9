# N264: an agent without enough CPU broke established flows

**Cause.** Congestion collapse on the stand-in link. A refusal costs a lookup and a reset, about as much as a forwarded packet. Once the refusals alone
exceeded the agent's CPU, the queue reached 250 ms and was discarded whole, several times a second. Each lost SYN came back three times. Up to 80% of the
established flows' packets were lost, so some flows lost every retransmission. The TCP rules were not at fault. The same discards were the 1% of SYNs
that needed a second attempt at the region's peak.

**Fix.** A link whose packets have waited for 125 ms, or 50 ms while the agent refuses, drops its SYNs before any lookup. This also hits VMs below their
floor, which the discard did too.

| Measured on a busy machine, one run each | Broken flows | Probe replies lost | Established/s |
| --- | --- | --- | --- |
| 10 hosts, 200,000 connections/s, a seventh of a CPU: before | 3,300 | 42% | 17,300 |
| Dropping SYNs by the queue's delay | 0 | 17% | 29,200 |
| Also deciding every 128 KiB, since one read took over 100 ms | 0 | 8% | 31,100 |
| 300 hosts, 151,000 connections/s, a fifth of a CPU: before | 103,236 | 80% | 5,000 |
| Dropping SYNs by the queue's delay | 4,692 | 51% | 13,200 |
| Also with admission control and the faster translator | 0 | 0% | 84,500 |

**What remains.** In the row with 4,692, the sweeps and heartbeats of 300 hosts took half of the CPU. No policy helps once periodic work and established
traffic alone exceed it. VMs on devices have a queue each, so their floods do not cause this discard for others.

**Tests.** `SlowReaderTest.DropsSynsBeforeTheQueueExpires`, `SynFilterTest`, `ReceiveQueuePolicyTest.QueueDelayOutlastsARestartOfTheTimer`.
