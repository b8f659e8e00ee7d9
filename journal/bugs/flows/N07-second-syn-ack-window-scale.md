# N07: an upload hangs after a second SYN-ACK with a window scale

**Found by** an independent tester, a model. A SYN cookie without a window scale was lost behind the NAT, and the guest accepted an
ordinary SYN-ACK with one. After a loss, the upload stopped for good.

**Cause.** The first SYN-ACK set both scales to 0, and the second passed without a record. The VM's segments beyond 64 KiB were not
recorded, so the server's acknowledgments of them were dropped.

**Fix.** The correction of [W01](W01-tcp-tracker-race.md) records those segments. A further SYN-ACK also raises the server's scale,
and sets the VM's to the maximum, since the record no longer has it.

**Cost.** Such a connection's inbound segments are checked against too wide a window.

**Test.** `TcpRecoveryTest.SecondSynAckWithAWindowScaleWidensBothWindows`.
