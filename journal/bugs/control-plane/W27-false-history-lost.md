# W27: a partitioned seed raised a false `HistoryLost`

**Found by** an independent tester (a model). A seed was cut off before anyone had joined it, and the others started a
later epoch. An agent of that epoch then reported to the seed, which stopped all grants for good after it had rejoined.

**Cause.** A revision that is ahead of a later quorum read proves a loss. The seed's one-member etcd answered that read.

**Fix.** That of [W07](W07-minority-store-quorum.md): the read now needs a majority of the declared controllers.
Ignoring agents of a later epoch instead would have hidden a real loss, after every disk was rolled back.

**Cost.** That of W07.

**Tests.** `test_seed_that_nobody_has_joined_is_no_quorum`, and the simulation's `isolate_store_quorum`.
