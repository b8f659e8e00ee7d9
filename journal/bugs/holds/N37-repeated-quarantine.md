# N37: an address that moved twice during a quarantine aborted the leader

**Found by** the deterministic simulation, after periodic peers had changed its schedules.

**Cause.** A quarantined block loses its lease ID when its address moves, so the leader's queue could not tell the entry
of the first move from that of the second. The first one ended the quarantine early. If both were due together, the leader
planned to free the block twice, and aborted.

**Fix.** For a block without a lease ID, only its latest entry counts. Commit 967fd65 had this fix. There is no cost.

**Test.** `TransitionQueueTest`.
