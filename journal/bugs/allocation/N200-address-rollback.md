# N200: VMs were refused after the rollback of an address removal

**Found by** an independent tester, a model. An address left its gateway and returned 2 s later. Each VM that had had a UDP flow was refused as
`grant_timeout` for 3 minutes, or for as long as an old peer kept sending.

**Cause.** A withdrawal was final in the agent, but not in the controller, which listed the leases as active again and counted them toward their VMs.

**Fix.** A lease that only the committed state has withdrawn is usable again when that state lists it as active, unless it is released. A lease that a
border's `Fenced` frame has withdrawn stays so. The checkpoint tells the two apart in a new field, whose absence means final.

That is safe, because every release's controller lists a lease as active only while its block is leased under that ID. An agent that had missed both
updates would use the lease too. The ended flows stay held, so only their own guest reuses a tuple, and a probation continues.

Requesting further blocks in place of the withdrawn ones was rejected: it fails in a full pool.

**Cost.** None. A lease that an earlier version's agent has withdrawn stays so until its release.

**Tests.** `AddressRollbackTest`. Three of its five tests fail without the fix. The others check that a fenced or released lease stays unused.
`test_vm_uses_its_block_again_after_the_rollback_of_an_address_removal` runs the rollback on a cluster.
