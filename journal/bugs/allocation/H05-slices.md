# H05: with slices, a VM does not get its floor or its limit (open in part)

**Found by** an independent tester (a model), in three cases.

**`max_ports_per_vm` was reached early: fixed.** The agent counted a slice as a whole block, in its demand and in the reason for a
refusal. Both now add the ports that the slice lacks. The exact limit was always enforced by counting flows. No cost.
Tests: `AllocationTest.SliceCountsTowardThePortLimitWithItsOwnSize`, `test_vm_with_a_slice_grows_to_its_port_limit`.

**A raised floor never applied in a pool with no block beyond the floors: fixed for full blocks.** Slices were not cut again, and the VM could not take
a whole block instead. Cutting them again needs a spare block, but doubling them does not: the host's reserved block is now granted to the
same owners, and leases with equal owners do not supersede each other. A block with vacant slices is not doubled, because that would take the next VM's block.
Tests: `FullSlicedPoolTest`, `test_raised_floor_applies_to_a_vm_with_a_slice`.

**A VM that replaces a slice's owner gets no port in such a pool: open.** The old block is the host's whole reservation, and drains only after a regrouping grant,
for which no block is free. A lease's owners never change (S6). These designs were examined and rejected:

- Drain the old block first. Its other owners then have no port until the last of their flows has ended, which may be never.
- Take a block that is reserved for another host. That moves the refusal there, and a pool whose hosts all run has none.
- Lower the floor when it would fill the pool. That halves floors that work today, and frees no block in an existing gateway.
- Give the vacant slice to the new VM. That needs a new log record, which every node and the history must understand, and a report that the old VM's holds have ended.

`apply` now warns when slices fill a pool. The floor in force, and with it `diagnose vm` and `BlocknatFloorReduced`, shows the ports of a VM that can get no more.
Adding an address ends the case. Expected failure: `test_vm_that_replaces_the_owner_of_a_slice_gets_its_floor`.
