# N364: a lagging border reset a connection of a block's next lease

**Found by** the audit, once, on a loaded machine. A tester, a model, read the record.

A host rebooted, and its VM got its revoked block back under a new lease, which a paused border missed. That border resumed, replayed the revocation, and
attracted replies before it had replayed the grant. It answered one of them with a reset, as it did for any revoked block, and an established connection ended (P4).

**First fix.** A border no longer answered TCP to a revoked block. Grants stop waiting for a border after 200 ms of lag, so no border can know that a
block is still revoked. A dead host's servers then got no reset (N441).

**Fix.** A border cannot know the present, but it can learn the past. It queues the reset, requests a quorum read, and sends the reset only if the block is still
revoked in a table that has that read's head. The segment arrived before the read, so its connection's lease has ended.

**Cost.** A reset takes up to 0.4 s, and none is sent without a controller. Each border requests at most five reads a second. UDP and ICMP still get an
unreachable at once, because a stream that continues costs the next holder a tuple; a lagging border can thus send one to the peer of a new flow.

**Tests.** `RevokedBlockResetTest`, and `PermitTest.ResetsWaitUntilTheBorderHasTheHeadOfALaterQuorumRead`.
