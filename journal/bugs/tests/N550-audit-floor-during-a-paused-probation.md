# N550: the audit expected UDP while a probation was paused

**Symptom.** `check_floors` failed on random seed 11, in one of six runs: one UDP flow was refused 6.1 s after its host's partition, against a limit of 6 s.

**Cause.** The NAT was right. The revoked VM got new blocks as the partition ended, and opened TCP flows at once. Those blocks had a probation of 4 s. The next round
paused a border 4.5 s later, and [time in which the router may use a failed border](../../../docs/flows.md#time-that-does-not-count) does not count toward a probation.
The check allowed for such a fault only until the VM's first flow of any protocol.

**Fix.** For a UDP refusal, a border's fault counts until the VM's first UDP flow. Planted violations show that a controller's fault, a TCP refusal, and a
refusal after that flow still fail. The failed record passes.
