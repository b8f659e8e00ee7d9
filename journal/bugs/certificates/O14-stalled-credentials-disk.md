# O14: a stalled disk and a revocation stop a node

**Found by** an independent tester, a model. With the credentials' file system frozen, any node's revocation stopped a border, and
made an agent silent until it lost its leases.

**Cause.** `CredentialUpdater` read and wrote its files on the event loop.

**Fix.** It applies revocations in memory at once, and accesses the disk on a `WorkerThread` with a bounded queue.

**Limit.** A controller still saves a revocation on its loop, before it confirms it. With a stalled disk it then acts as a paused
controller, and the others take over.

**Cost.** One more thread in each daemon.

**Test.** `CredentialUpdaterTest.StalledDiskDoesNotBlockTheLoop`, which stalls a read with a FIFO. Writes use the same worker.
