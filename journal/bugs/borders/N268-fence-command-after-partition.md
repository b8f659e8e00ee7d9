# N268: `fence-command` powered off borders that were returning from a partition

**Found by** an independent tester, a model, when a zone's partition healed.

**Cause.** The fence waited for the zone's witnesses. They were heard first, and the borders had long been silent, so the command ran at once.

**Fix.** The command runs only after the fence has waited 2 s for nothing but those borders. A border reconnects within about 1.1 s.

**Cost.** Each fence that needs the command takes 2 s longer.

**Test.** `RevocationTest.FenceCommandSparesABorderThatReturnsJustAfterTheWitnesses`.
