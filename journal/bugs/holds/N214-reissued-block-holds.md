# N214: a reissued block was unusable toward its VM's old destinations

**Found by** an independent tester, a model. In a pool without a free block, a host was cut off while its agent kept running. Its VM got its floor block
back, but only 4 of 60 flows to its previous server opened, until the old holds ended.

**Cause.** The held records had the old lease's ID, and `probe_port` rates the record of another lease as unusable.

**Fix.** The sweep gives each `Held` record the ID of the VM's new lease of that port. It is then an ordinary hold: its own guest may reuse the tuple, no
other guest does, and the new lease is not released before it ends.

A first version also did so for a new lease with a probation. Another VM may have had that block meanwhile, and its peer's stream would have
counted as this guest's. `StreamOfAnIntermediateHolderStaysForeign` failed with it.

Erasing the records was rejected: a reissued block has no probation, so the VM's next guest could receive the old peers' replies.

**Cost.** The ports are usable only after the next sweep, which takes 200 ms in a short pool, and longer for a large table.

**Tests.** `ReissuedBlockTest.SameGuestUsesEveryPort` and `NewLeaseIsReleasedOnlyAfterTheOldHolds` fail without the fix. Two more check that a later guest gets no held tuple.
