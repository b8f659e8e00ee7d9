# N14: a VM that once found no free index stays unattached

**Found by** an independent tester, a model, after a code review. One apply changed the address of 2,101 VMs of a host. 90 s after
all others were deleted, the last one still had "the host has its limit of 4095 VMs".

**Cause.** Removed VMs keep their indexes until their holds end, and an attachment with an error was never tried again.

**Fix.** Each heartbeat retries them. An error is logged only when it changes.

**Cost.** One attempt a second for each VM with an error.

**Test.** `ReconciliationTest.AttachesAVmOnceTheTableStoreHasRoomForIt`.
