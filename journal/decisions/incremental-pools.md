# A VM change touches one host

Fixes N352. N266 stays open.

## Problem

Each change of a VM discarded its gateway's pool on every controller, twice on the leader. The API counted the gateway's VMs for its warnings, and a tenant's or
hypervisor's request searched them for a suspension. In a gateway of 10,000 VMs that took 10 ms per change, in which no other tenant got a grant.

## Decision

The floor depends on the VMs only through four sums: the blocks that they need with 1, 2, 4 and 8 slices (`VmDistribution`). A change subtracts its host's blocks from the
pool, replaces the host's VMs, and adds the blocks again, with the code that builds a pool. Only a change of the floor in force, or of more than 2,000 VMs, builds the pool again.
A property test compares the result with a new pool through slices and oversubscription. Suspended VMs have their own index.

Updating each counter for the one VM was rejected: a host's slice count changes with its number of VMs, so that would be a second copy of the floor rules.

On an idle machine, 988 of 1,000 offered replacements a second completed in a gateway of 10,000 VMs, beside 16,000 lease changes a second. Each is a deletion and a creation. The longest stall was 35 ms.
The old version was not run with this load; at 10 ms per change it cannot exceed 100.

## Floors and long holds (N352)

Grants took the block that had been free longest, even if streams held all its ports toward a server. A floor now takes the ready block with the fewest held tuples, and a VM without a lease
prefers an address that has a block without any. Growth keeps the old order. Otherwise TCP would use up the blocks without holds, and the held ones would never carry anything.
If every free block is held toward the VM's server, it is still refused.

## Replacements on one address (N266, open)

A deleted VM keeps its block until its last hold ends: 60 s after TCP, and 180 s after DNS. With 100 live VMs, an address of 1,008 blocks therefore sustains about 900 / 180 = 5 replacements a second.
No change of the controller alone helps, because a lease's owners never change (S6). `RemovedVmReleasesItsLeaseAfterTheReuseDelay` expects the failure.

| Option | Replacements/s (calculated) | Why not |
| --- | --- | --- |
| Release the block after `reuse_delay`, with a probation | 15 | Changes S6 and S10 and their models. Under steady churn no probation ends, so new VMs get no UDP but DNS. |
| Carry the remaining holds in the log, TCP included | Limited by tuples | An address has 64,512 / 180 = 358 tuples a second toward one resolver, or 18 per VM at 20 replacements. TCP's packet path would need the filter of long holds. |
| `block_size: 16` and `min_ports_per_vm: 16` | 21, if each VM uses one block | Needs no change. Not measured. |
