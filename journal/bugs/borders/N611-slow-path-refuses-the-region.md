# N611: one border's user-space queue refused the whole region

**Symptom.** With 3,000 hosts and 16 XDP borders, the region fell from 755,000 to 59,000 connections/s, one per VM, for up to 20 s at a time.

**Cause.** One border's machine lost a quarter of its CPU time. Its workers carried 4% of its packets when they fell behind, and their backlog limited every VM.
The refusals did not relieve them, and the hosts' [reports](N612-rate-reports-overload-a-border.md) added to the load.

**Fix.** A worker's backlog limits nothing while the kernel forwards more packets than the workers, compared every 200 ms. The worker still drops its heaviest senders' first packets, and a congested device still sets a limit.

**Cost.** Beside a larger load in the kernel, a flood on the user-space path is dropped instead of refused.

**Test.** `OverloadGuardTest.BacklogLimitsNoNewFlowWhileTheKernelForwardsMostPackets`.
