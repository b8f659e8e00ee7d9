# N572: the takeover of a sliced block crashed the leader

**Found by** a reviewer, a model.

An evacuated VM had one whole block on its new host and a floor of several, while its sliced block on the former host was quarantined and the pool was short.

**Cause.** A takeover leaves the slice of a VM that has a lease vacant. With no other owner, the leader planned a grant without any, and its check of the record ended the process.

**Fix.** A VM takes over a sliced block only if it gets a slice of it. Otherwise it gets free blocks, or waits for the quarantine.

**Test.** `EvacuationTest.VmThatHasPartOfItsFloorDoesNotTakeOverASlicedBlock`.
