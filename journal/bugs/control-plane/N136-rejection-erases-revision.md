# N136: rejected packets hid that no border had a lease

**Found by** an independent tester, a model, in the fix of [N112](../holds/N112-unrouted-lease-holds.md). With two borders and a VM that also
sent pings, which use the tunnel, the blocks were still released, and another VM received 1,480 packets.

**Cause.** When a border rejected a packet, the agent erased that border's revision until its next probe reply. With every
revision erased, a heartbeat concluded that no border had answered, and stopped no hold.

**Fix.** The agent stores the revision that the rejection states.

**Cost.** None.

**Test.** `LaggingBordersTest.HoldWaitsWhileEveryBorderRejectsPacketsOfItsLease`.
