# N574: a late long hold on a removed address was discarded

A reviewer, a model, found this by reading. A host is cut off before it has reported a stream. Its block is revoked, and the address leaves its gateway, as
pools now do by themselves. When the host returned, the leader discarded its holds because the address had no blocks, so the next gateway had only the probation.

**Fix.** The ports of an address without a gateway count as free blocks, on which a hold is accepted while they need a probation.

**Open (N575, not reproduced).** An address that changes gateways erases the owners of its quarantined blocks, which ends a failed move's wait for the
destination's holds (S13). That matters only if a destination that is still heard withholds them for a whole quarantine. The leader could defer the reassignment.
