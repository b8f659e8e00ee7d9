# N68: an acknowledgment behind the server's reset revives the flow

**Found by** a tester, a model. A server aborted a connection with an exact reset that overtook its last ACKs, which
did not cover all of the VM's data. The flow stayed `closing`, with `tcp_transitory_timeout`, on both packet paths. It
stayed `established` if the VM sent no resets; commit 3ece287 has only that case.

**Cause.** The late ACK revived the flow. The VM answered with a reset at the acknowledged number, which since the fix
of W02 only sets `Closing`, because it is below `vm.end`.

**Fix.** The server's exact reset raises its recorded acknowledgment to one below `vm.end`. A pure ACK then revives the
flow only if it covers all data that the VM had sent before the reset. A minimum delay was rejected: the ACKs of a
continuing upload never pause, and a late ACK can have any delay.

**Cost.** After a corrupt reset during an upload, the flow counts as ended for up to one round trip, and forwards.

**Limit.** A late ACK of all data looks like the answer to a retransmission after a corrupt reset, and revives the flow.
The VM's reset is then exact and ends it. If the VM sends no resets, the flow lasts until its idle timeout.

**Tests.** `TcpRecoveryTest.AcknowledgmentsThatAResetHasOvertakenReviveNoFlow`, `UploadContinuesAfter*`, and
`test_acknowledgment_behind_the_reset_does_not_revive_the_flow`.
