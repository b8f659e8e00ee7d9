# N548: a VM whose blocks were all in probation was refused as `pool_exhausted`

**Symptom.** After a takeover in a full pool, `diagnose` advised looking for heavy VMs, although the VM had its floor. A tester, a model, found it.

**Fix.** The reason is `block_probation` also when no block is free. **Test.** `ProbationTest.FullPoolIsNotTheReasonWhileEveryBlockIsInProbation`.
