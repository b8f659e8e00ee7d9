# N128: a seed that nobody could join kept two healthy controllers without a store

**Found by** an independent tester, a model, who blocked the store's peer port of the controller that wins ties, and restarted all three.

**Cause.** The seed had a quorum of one, so the others chose it as their sponsor again and again, and it never stopped while one was joining.

**Fix.** Once a majority of the controllers has failed to join its seed, a controller stops its member and offers no log for 5 s, or up to
30 s while another seeds. To the others it is then down, which the recovery model allows at any step. Its epoch has no commit. It
counts failures and not time, so a large database still loads. A restore that it seeded fails with an error.

**Limit.** The others are a bare majority, so their cold start needs the borders, and must end within the 30 s.

**Cost.** The store resumes only after each joiner has stalled for 5 s.

**Test.** `RecoveryCoreTest.SeedThatNoMajorityCanJoinWithholdsItsLog`.
