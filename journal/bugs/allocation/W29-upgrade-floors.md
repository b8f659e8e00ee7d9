# W29: the upgrade from 0.1.0 took VMs' floors

**Found by** an independent tester, a model. With 40 VMs on 63 blocks, 17 VMs were refused every connection for 180 s
after the agents' reload, and 11 for good if they had long-lived connections. One UDP packet per block and minute, from
anywhere, also kept the old blocks leased.

**Cause.** The new agent opened no flow on a block that 0.1.0 had shared, so every VM needed a second block at once.
The old holds were not imported, so every stray packet had to extend the hold of its whole block.

**Fix.** The importing agent divides each gateway's shared blocks among its VMs, up to their floors. A borrowed range
ranks below a VM's own blocks and does not count in its demand, so it closes and drains when a grant arrives. The
borrower gets a `Foreign` record of each tuple that another VM uses or holds there, which lasts as long as that VM's
record. A successor finds the division in the open ranges of the flow tables, so no format changes. A stray packet
during a shared block's first hold now gives its next lease a probation, and extends nothing.

**Rejected.** Reserving second blocks cannot work in a full pool. Changing a lease's owners in the log breaks S6, and
needs the same records in the agent. Importing every stray of 0.1.0 would let a repeated scan pin the block again.

**Cost.** Where the internet scans an address, its shared blocks return with a probation, and VMs use their borrowed
ports for UDP that much longer. A block that two VMs borrow forwards some old flows in user space. Blocks that an
agent of commit 3ece287 has already imported have no record of the old holds, so they only drain.

**Tests.** `SharedBlocksTest`, and `test_vms_keep_their_floors_through_the_upgrade_of_a_full_pool`.
