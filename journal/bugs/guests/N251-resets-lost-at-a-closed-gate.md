# N251: a disarmed watch loses a moved guest's resets

**Found by** a CI run on a loaded machine. With 10 clusters on 4 CPUs, 3 of 19 runs of 6 moves each lost 58 to 120 of 300 resets.

**Cause.** The resets left their queue before a sender thread wrote them. If the device's watch was disarmed meanwhile, the write gate
rejected the rest of the batch with `EINVAL`, and nothing repeated it. The likely trigger is a veth in another namespace with the same two
interface indexes, which `watch_veth_peers` cannot tell from the guest's. The guest's address and route were in place, and no queue
overflowed.

**Fix.** The packet thread writes each batch itself, and removes it from the queue only if the gate is still open afterwards. The same
load then lost none in 40 runs.

**Cost.** Up to 128 writes on the packet thread every 10 ms for each such guest. A guest may get a reset twice.

**Limit.** A reset that the guest's own queue drops is not repeated.

**Test.** `test_resets_are_repeated_after_a_watch_is_disarmed_during_their_batch` failed in 6 of 8 runs without the fix.
