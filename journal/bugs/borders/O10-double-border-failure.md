# O10: the last border never reported two that failed together

**Found by** an independent tester (a model). Two of three borders crashed while the agents were paused. 4 to 12 of 48 flows had no reply until the agents resumed.

**Cause.** A border accused a silent peer only after a later answer from another peer, which shows that it is not itself cut off. With no peer left, that never came.

**Fix.** After 1 s of silence, a controller's heartbeat serves as that evidence too, if no peer's gossip arrives.

**What failed.** The first version used only the hosts' echoes. Paused agents answer none, so the reproducer still failed.

A tester found two regressions in the second version: N51 and N67.

**Cost.** A border that is cut off from all peers, but not from the controllers, now accuses them. They accuse it too, and a host with a notice for every border keeps its own choice.
If the agents are paused and every controller is down as well, nothing shows who is cut off, and no notice is sent.

**Test.** `PathMonitorTest.LastBorderReportsPeersThatFailedTogetherIfItHearsOtherNodes`. The reproducer passes (one run).
