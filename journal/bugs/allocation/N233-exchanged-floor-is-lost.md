# N233: a VM gave up its floor block for a slice, and got none (fixed)

**Found by** an independent tester (a model), as a regression from [N211](N211-growth-makes-no-slices.md). 126 VMs had one block each, and one of the two addresses was removed.
The only idle VM on the other address released its block, and eight VMs of the removed address got the slices. It was then refused for as long as its neighbours had flows.

**Cause.** The leader plans a report's demands in their order, which is the VMs' age. The first demand took the freed block, and the oldest VMs without a lease filled it.

**Fix.** The demands of VMs that release a whole block on an active address go first. Each of them frees one block and needs at most one.

**Cost.** None measured: a request has the same demands in another order.

**Test.** `FullWholeBlockPoolTest.VmThatReleasesItsBlockGetsASliceBeforeOlderVms`.
