# N229: a reissued block did not renew the holds of a previous guest

**Found by** an independent tester, a model, while testing the fix of [N214](N214-reissued-block-holds.md). In a full pool, a VM's guest was replaced while 1,000 UDP
peers kept sending. Its host was then cut off, and the VM got its block back. One hold later, or at once after a reload, the new guest's flows received the old streams.

**Cause.** Only `Held` records moved to the new lease. A previous guest's are `Foreign`, and kept the old lease ID. Their peers' packets carry the new ID, so they
restarted no hold, and a successor agent erased the records of a lease that it did not know.

**Fix.** `Foreign` records move too. Nobody can reuse their tuples, so that only lengthens holds.

A host that has lost the records is still exposed: see [N230](N230-reissued-block-after-reboot.md).

**Cost.** Such a tuple stays unusable for as long as its peer sends, as on any other block.

**Test.** `ReissuedBlockTest.StreamOfAPreviousGuestRenewsItsHold` fails without the fix.
