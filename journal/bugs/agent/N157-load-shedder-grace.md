# N157: a discarded queue restarts the load shedder's grace period

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md). An overloaded agent alternated between admitting every new flow and discarding its
whole queue, so established flows lost packets and little was refused. On main, only the unit test has shown it.

**Cause.** A queue is discarded after a backlog of 250 ms, and shedding started after one of 1 s.

**Fix.** A second discard within 2 s starts the shedding after 10 ms. At first every discard did. On starved CPUs, a scenario then had refusals in 11 of 16 runs,
against 3 of 16, probably because single stalls counted as overload.

**Cost.** For 2 s after a repeated discard, a backlog limits new flows to a burst of 1,024, and then one per 64 packets.

**Test.** `LoadShedderTest.OnlyARepeatedDiscardEndsTheGracePeriod` fails without the fix.
