# H04: the previous guest's flows count toward the port limit

**Found by** an independent tester, a model. After a guest's restart with `max_ports_per_vm: 64`, its DNS was refused for 3 minutes.

**Cause.** The limit also capped the VM's leased ports, and the tuples that were held for the previous guest used all of them.

**Fix.** The cap grows by the largest number of such tuples toward one destination. The count of live flows still enforces the limit.

**Cost.** A VM can lease more ports than its limit while those holds last.

**Test.** `LimitTest.EndedFlowsOfThePreviousGuestDoNotCountTowardThePortLimit`.
