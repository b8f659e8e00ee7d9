# N364: a lagging border reset a connection of a block's next lease

**Found by** the audit, once, on a loaded machine. A tester, a model, read the record.

A host rebooted, and its VM got its revoked block back under a new lease, which a paused border missed. That border resumed, replayed the revocation, and
attracted replies before it had replayed the grant. It answered one of them with a reset, as it did for any revoked block, and an established connection ended (P4).

**Fix.** A border no longer answers TCP to a revoked block. Grants stop waiting for a border after 200 ms of lag, so no border can know that a
block is still revoked. Sequence numbers protect the next holder without that reset.

**Cost.** A server's connections to a dead host end by its own timeout. UDP and ICMP still get an unreachable, because a stream that continues costs
the next holder a tuple; a lagging border can thus send one to the peer of a new flow.

**Test.** `ForwarderTest.DoesNotAnswerTcpToARevokedBlock`, which fails without the fix.
