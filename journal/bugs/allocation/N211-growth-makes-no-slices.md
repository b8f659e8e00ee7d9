# N211: a gateway that grew past its number of blocks never made slices (fixed)

**Found by** an independent tester (a model). 1,008 idle VMs leased one block each, and the next VM was refused for good, while every command showed a floor of 16 ports.

**Cause.** The first sliced lease needs a free block. The controller's limit for the owners of whole blocks was 0, but the agent raised it to the floor, rounded up to one block.

**Fix.** An agent now follows a limit of 0 while the VM has no flow record, hold or waiting packet, and a controller is reachable. The release and the demand for the floor
go in one report, so one log entry frees the block and grants it in slices, first to its owner ([N233](N233-exchanged-floor-is-lost.md)), then to the oldest VMs without a lease. Busy VMs join the vacant slices, and their blocks drain.
The controller sends 0 only if the host's reserved blocks have a slice for each of its VMs without one, and not for a reissued block, whose release frees nothing.
The floor in force is 0 while a VM can get no port. Older agents keep their blocks, as before.

**Rejected.** Marking a block as draining: the controller does not know which VMs have flows, and a VM with one long flow would have no port until that ends.
Switching to slices before the last block is taken: that lowers floors that fit.

**Cost.** An idle VM has no open port from the recall to the grant. If the agent stops then, the VM is refused. So is a first packet between the release and the grant, about one commit.

**Limits.** If every owner has flows ([N235](N235-busy-owners-make-no-slices.md)), or every block was reissued, the new VM waits, as for any floor in a full pool. H05 stays open: its pool has no whole block to exchange.

**Tests.** `RecalledFloorTest`, `FullWholeBlockPoolTest`, `test_vm_added_to_a_pool_that_whole_blocks_fill_gets_a_slice`.
