# N144: the differential test failed at random

**Found by** an independent tester, a model: once in 50 runs on busy CPUs, and once in four under an emulator.

**Cause.** TCP tracking treats a segment differently after a pause of 100 ms (W01, N78). The two agents read the real clock one after the other, so a
flow's age could be below that limit for one and above it for the other. The first suspect, the new comparison of shifted connections, was not the cause.

**Fix.** Before each packet, the test sets the flow's age in both agents, by its seed, to a value far from the limit. The product is unchanged.

**Evidence.** With stalls of 101 ms injected between the two agents, 36 of 80 runs failed without that step, and 0 of 72 with it. Without stalls, 283 of 283 passed.

**Cost.** None in the product, which is unchanged.
