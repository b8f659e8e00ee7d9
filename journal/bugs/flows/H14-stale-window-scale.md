# H14: a restarted connection keeps the old window scale

**Found by** an independent tester, a model. After both endpoints had lost a connection, the next one from that port needed a hundred
times as many retransmissions.

**Cause.** A new SYN on a live flow recorded only its digest, since it may be a late duplicate.

**Fix.** The record has no room for a second scale, so the VM's window becomes wide enough for both connections.

**Cost.** If the new scale is the smaller one, the NAT checks that connection's segments against too wide a window.

**Test.** `TcpRecoveryTest.RestartedConnectionHasItsOwnWindowScale`.
