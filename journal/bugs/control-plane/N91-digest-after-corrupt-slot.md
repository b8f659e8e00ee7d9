# N91: a border's digest stayed wrong after a corrupt kernel slot was overwritten

**Found by** a model that compared the code with commit 967fd65, which has the same fix.

**Cause.** An update removes the slot's current hash from the digest, and a corrupt slot has another hash than the one
that was added. The audit recomputed the digest only after a repair, and found nothing to repair.

**Fix.** The audit also recomputes a digest that differs from the lease map's, once per cycle.

**Cost.** None while the digests agree.

**Test.** `KernelLeaseTableTest.DigestRecoversAfterACorruptSlotWasOverwritten`.
