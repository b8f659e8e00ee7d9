# N157: a discarded queue restarts the load shedder's grace period

**Found by** a model, in [the abandoned tree](abandoned-tree.md). An overloaded agent alternated between admitting every new flow and discarding its
whole queue, so established flows lost packets and little was refused. On main, only the unit test has shown it.

**Cause.** A queue is discarded after a backlog of 250 ms, and shedding started after one of 1 s.

**Fix.** A discard starts the shedding after 10 ms.

**Cost.** For 2 s after a discard, a backlog limits new flows to a burst of 1,024, and then one per 64 packets.

**Test.** `LoadShedderTest.DiscardingAQueueEndsTheGracePeriod` fails without the fix.
