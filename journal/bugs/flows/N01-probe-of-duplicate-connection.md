# N01: the probe of a duplicate connection is dropped

**Found by** the comparison with nftables, on a busy machine, where a delay reordered two duplicates. The fix is from commit 967fd65.

**Cause.** A late Fast Open SYN had opened a second connection on the server, and the VM's ACK from TIME_WAIT had moved the flow back to
the first one's sequence numbers. The server's next probe was dropped, so its connection ended 1 s later than through nftables.

**Fix.** After the peer's reset, an ACK without data that acknowledges the VM's recent bytes passes, and the VM resets it. No cost.

**Test.** `TcpRecoveryTest.ProbeOfADuplicateConnectionPassesOnlyAfterThePeersReset`.
