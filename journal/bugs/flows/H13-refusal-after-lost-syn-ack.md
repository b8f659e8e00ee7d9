# H13: `connect` hangs instead of being refused

**Found by** an independent tester, a model. The guest missed a SYN-ACK, the server stopped listening, and its resets were dropped.

**Cause.** After a SYN-ACK, a reset had to be in the server's window. One that answers a SYN has sequence number 0.

**Fix.** Until the VM acknowledges the SYN-ACK, a reset that acknowledges its SYN is valid, as it is for the VM's socket. No cost.

**Test.** `TcpRecoveryTest.RefusalOfARepeatedSynPassesAfterALostSynAck`.
