# N121: after a restore of a large region, each leader stalled and was deposed

**Found by** an independent tester, a model: with 3 to 6 million blocks, 5 to 25 leaders in a row stalled for 1 to 2 s.

**Cause.** The fix of N37 kept a tree node for each queued block without a lease ID, and a restore queues every block in one turn of the event loop.

**Fix.** The queue keeps one due time and one bit set per address.

**Cost and limits.** Such blocks of one address leave together, at the latest of their times. In one run of the tester's script, the stalls were 0.5 to 0.8 s
with three takeovers, against 0.7 s and two on 3ece287. They still grow with the number of blocks.

**Test.** `TransitionQueueMemoryTest`, which measures allocations instead of time.
