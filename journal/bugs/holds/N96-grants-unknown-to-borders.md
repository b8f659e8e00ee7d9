# N96: VMs used blocks that no border knew

**Found by** an independent tester, a model. While no border heard a controller, 141 of 200 connections neither opened
nor were refused. Its wrong deliveries are N112.

**Cause.** The watermark waits only for live borders, so with none it reveals every grant, and the agent opens the range
at once.

**Fix.** The leader grants nothing while no controller hears a border, so the agent refuses as `grant_timeout`. Keeping a range
closed in the agent was rejected: it learns the borders' revisions up to a second late, which would delay every grant.

**Cost and limits.** No block is granted while every border is down. A block that is granted in the first 1.5 s of the cut is still unknown to the borders.

**Test.** `test_connections_open_or_are_refused_while_no_border_hears_a_controller`, which failed in ten of ten runs before the fix and passed ten of ten with it.
The tester's script passes.
