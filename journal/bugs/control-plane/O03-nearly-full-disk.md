# O03: one nearly full disk stopped both healthy controllers

**Found by** an independent tester (a model), who left space for etcd's write-ahead log but not for its database.

**Cause.** The learner received the snapshot again and again for 120 s, in etcd's only learner slot.

**Fix.** While it waits for the snapshot, it compares the free space with the sponsor's database, and gives up if that
cannot fit. A failed member's directory is deleted at once. A check before the start would have had to guess whether etcd
gets its preallocated 64 MB, without which it also runs.

**Cost.** A joining learner polls its free space. A controller whose disk cannot hold the database stays out of the store.

**Test.** `test_learner_without_space_for_the_database_gives_up_its_slot`.
