# N234: in a gateway with slices, `address drain` cut off VMs inside their floors

**Found by** an independent tester (a model), while testing [N206](N206-drain-refuses-floors.md). 200 VMs had quarter blocks on two addresses. A crawler filled the rest of one, and the other was drained.
The VMs whose slices were there were refused for the remaining 30 s of the run, on both packet paths. Draining the crawler's address refused nobody.

**Cause.** The drain changes the plan to eighths. The quarter blocks on the other address then cover the host's whole reservation, although they serve only half of its VMs.
With no reserved block, `list_retained_floors` sees no shortage.

**Fix.** While a gateway has a draining address, the blocks that its VMs without a lease need count as floors, and are reserved. Their slices stay active until
that many are free, and crawlers are recalled for them. Reserving alone would not do: recalls free only the reserve, 5 blocks of the 13 that were needed here.

**Tests.** `test_slice_on_a_draining_address_takes_flows_while_the_other_address_is_full`, `VmLeaseTest.DrainRecallsACrawlerForSlicesThatTheOtherAddressMustReplace`.
