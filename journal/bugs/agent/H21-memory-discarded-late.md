# H21: the memory is discarded after 11 failed resumptions, not 10

**Found by** an independent tester, a model, who killed each agent at the end of its resumption.

**Cause.** The first attempt created the counter with 0. The existing test made 20 attempts, so it could not see the difference.

**Fix.** The first attempt counts too. It costs nothing.

**Test.** `AgentMemoryTest.CheckpointIsDiscardedAfterTheTenthResumptionThatDoesNotEnd`.
