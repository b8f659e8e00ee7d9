# W15: the guest epoch wraps

**Found by** a model's review of the code, and reproduced by an independent tester, a model. After 16 quick changes of the MAC
address, a successor received about 4% of the replies to the first guest's 100,000 ended flows.

**Cause.** A guest change advances a 4-bit epoch, sweeps 2,048 buckets and restarts the sweep. Changes that follow each other faster
than a sweep never let it reach the other buckets, whose flows are valid again when the epoch returns.

**Fix.** `VmState::unswept_epoch_count`, a former padding byte, counts the epochs that may still have flows. The guest that gets the last
free epoch opens no flow until a sweep has passed every record, so further changes need no new epoch and do not restart the sweep.
A complete sweep within the change was rejected: a guest could stall the agent for its neighbours with it.

**Cost.** After 14 changes within one sweep, new connections are refused as `overloaded` until that sweep ends.

**Tests.** `GuestEpochTest`.
