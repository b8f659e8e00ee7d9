# N208: a VM with a slice did not lease its raised floor in advance (fixed)

**Found by** an independent tester (a model). After addresses were added, the floor rose from 256 to 1,024 ports, but 120 VMs kept their quarter blocks.
With the controllers or the agent down, a VM was refused from its 257th flow on.

**Cause.** The agent compared its floor with its leases in blocks, and a slice counted as one. It also preferred the smaller range, so a block that it got on demand was released again.

**Fix.** `PortPool` counts the leases that the floor needs by their ports. A floor above half a block is never planned in slices, so the agent then requests the whole floor in blocks,
and closes the slice once they have no probation. Without that release, a pool with few spare blocks could not give every VM its floor.
While the plan still has slices, the controller doubles a full sliced block before it grants whole ones, or idle VMs would now use up the pool's budget.

**Rejected.** Draining the slices in the controller: it cannot tell when a replacement's probation has ended, and UDP would be refused until then.

**Cost.** A raised floor is now leased at once. An owner of a partly filled block takes a whole block for that, which a recall may take back. Older agents still lease on demand.

**Tests.** `RaisedFloorTest`, `VmLeaseTest.RaisedFloorIsLeasedInSlicesAlsoWhileWholeBlocksAreFree`, `test_whole_blocks_replace_slices_once_addresses_are_added`.
