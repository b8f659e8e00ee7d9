# N33: a restarted border relayed again only after up to 1.95 s

**Found by** an independent tester (a model). The documented bound is 1.7 s, which 7 of 24 restarts exceeded.

**Cause.** The new process has an empty relay table, and needs two path checks. The agent had used its three quick
checks, and sent one per heartbeat.

**Fix.** When the notice about a silent border is revoked, the agent sends three quick checks again. Faster checks
throughout would add load for as long as any border is dead. In 40 restarts, replies were lost for at most 0.35 s.

**What remains.** If both revocations are lost, or no notice was sent, the heartbeats still decide.

**Cost.** Up to three datagrams per host when a border returns.

**Tests.** `BorderSelectionTest.RepeatsThePathCheckSoonAfterASilentBorderHasRestarted` and
`PathMonitorTest.EveryRecoveryFromALongFailureIsAnnounced`. They replace a process test that any unrelated loss could fail.
