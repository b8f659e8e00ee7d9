# N92: two CPUs open two flows for one socket

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md). When two kernel programs handled the first packets of a socket at once,
the packets left from different public ports, for TCP and UDP.

**Cause.** A writer searched for another record with its public key, but not with its private key.

**Fix.** It links its private key, then searches for another flow or claim with that key, and backs off if there is one. The daemon looks
the packet up again. Unlike in that tree, a claim counts only for 500 ms, so that a killed agent's does not block its socket for 5 s.

**Cost.** One more scan of 32 index entries for each new flow, not measured. While no daemon runs, the packet of a writer that backs off is lost.

**Tests.** `PreemptedOpeningTest`, and `FlowOpeningTest.ConcurrentProgramsOpenOneFlowForOneSocket` on the kernel's programs.

The first version called the search from `start_flow`, which needed 544 bytes of stack on Linux 6.1. The two are now separate steps, and the opening tests pass on 6.1 under QEMU.
