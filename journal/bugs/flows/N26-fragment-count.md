# N26: a reply of over 128 fragments was lost

**Found by** an independent tester (a model). A reply of 65,000 bytes, fragmented for 1,500 and again for 576 bytes, has 132 fragments.

**Cause and fix.** The limit per datagram was 128, and is now 256. The memory limit is unchanged.

**Cost.** One incomplete datagram can hold twice as many fragments, within the same memory limit. The time to reassemble it was not measured.

**Test.** `ReassemblerTest.ReassemblesALargeDatagramThatWasFragmentedTwice`. The reproducer passes.
