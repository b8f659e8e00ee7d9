# W02: a reset that its receiver rejects ends the flow

**Found by** an independent tester, a model. After one inexact reset, or one flipped RST bit, the guest's next request got no response.

**Cause.** Any reset between the last acknowledgment and the end of the data closed the flow. A closed flow recorded no sequence
numbers, so the answer to the VM's next data was outside the window, and never reached the code that revives a flow.

**Fix.** Only a reset at the end of its sender's data closes the flow. One within unacknowledged data is exact only if that data was
lost, so the flow stays live with the transitory timeout, and any further segment, such as the challenge ACK, restores it. A flow that
a reset has closed keeps recording, and the VM's data revives it too. Data after a FIN cancels that FIN.

**Cost.** A reset that follows lost data keeps its port for `tcp_transitory_timeout`.

**Limit.** The NAT verifies no TCP checksum. If the flipped bit was in a redundant acknowledgment, and the connection is then idle for
`reuse_delay`, the flow ends, and the next segment gets a reset.

**Tests.** `TcpRecoveryTest.Reset*`, `ConnectionContinuesAfter*` and `DataAfterAFinThatTheVmDiscardsCancelsIt`.
