# N143: `vm suspend --wait` timed out while the host opened other VMs' interfaces

**Found by** an independent tester, a model, as a regression of [N110](N110-wait-before-attachment.md). With ten changes of `tap:` VMs a
second on a busy host, 12 of 20 suspensions and resumptions of another VM timed out after 5 s.

**Cause.** Every request waited for each affected host's `is_opening_interfaces`, which covers all of the host's VMs.

**Fix.** Only the hosts of the VMs that a request declares are awaited for it.

**Limit.** A declaration still waits for the interfaces of its host's other VMs.

**Cost.** None: a request waits for fewer hosts.

**Test.** `OnlyADeclarationWaitsForAHostThatOpensInterfaces`.
