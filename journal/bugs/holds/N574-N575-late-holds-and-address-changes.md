# N574, N575: a change of address lost late long holds

A reviewer, a model, found this by reading. A host is cut off before it has reported a stream. Its block is revoked, and the address leaves its gateway, as
pools now do by themselves. When the host returned, the leader discarded its holds because the address had no blocks, so the next gateway had only the probation.

**Fix.** The ports of an address without a gateway count as free blocks, on which a hold is accepted while they need a probation.

**N575.** An address that changed gateways erased the owners of its quarantined blocks, which ended a failed move's wait for the
destination's holds (S13). The leader now defers the reassignment until they arrive, or the destination is silent. Each has a unit test that failed before.
