# N259: borders stayed `drained` after the rollback of a prune

**Found by** an independent tester, a model. With a rollback 0 to 10 s after the prune, the three borders were `drained` for 71 to 81 s.

**Cause.** A border that is declared again has a new UID, and its member took that only in a membership step. The step waited for a
fence and for a change of the witnesses, each 40 s, because the witnesses had been deleted too.

**Fix.** The member takes the new declaration at once if the endpoint is the same. Rounds count borders by name, so they are unaffected.

**Limit.** A rollback more than 40 s after the prune finds borders that have left. They need up to 80 s to join again.

**Test.** `BorderMembershipTest.RollbackOfAPruneFencesAfterOneWaitForTheWitnesses`.
