# N153: replies that one lagging border dropped counted as silence

**Found by** a model, as a limit of the fix of N112. Of two borders, one was drained and the other cut off from the controller and its peer, so the router kept using it.
It dropped the replies to a VM's new blocks, which were released while their peers kept sending.

**Cause.** Holds waited only while every border lacked the lease.

**Fix.** An answer to an address probe carries the revision of the border that returned it. The agent counts it as lost if that border lacks one of the host's leases on the address which
another border has.

**Rejected.** Waiting for the oldest revision of all borders: a lagging border that the router has withdrawn drops nothing, and would stop reclamation.

**Cost.** All of the host's UDP and ICMP holds on that address wait meanwhile, not only those of the new leases. A border of an earlier release reports no revision, and counts as current.

**Test.** `test_lagging_border_beside_a_drained_one`.
