# H19: some resolvers keep 64 ports

**Found by** an independent tester, a model: 8 of 80 VMs that queried four servers did not get 1,024 ports.

**Cause.** Each server set one hashed bit of 64, and two of four collide with a probability of 9%. Concurrent updates could also lose a bit.

**Fix.** The word holds four hashes of 15 bits, changed by compare-and-swap. A collision remains for about one VM in 5,500. The bits that an earlier
release has left count as a server only at the four marker positions. No cost.

**Test.** `LimitTest.EveryVmThatQueriesFourServersAsksForAThousandPorts`.
