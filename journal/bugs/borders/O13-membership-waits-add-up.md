# O13: the rollback of a prune waited 40 s per border

An independent tester, a model, rolled back an accidental `apply --prune`. With three borders, no VM connected for 200 s.

**Cause.** The hosts return with new IDs, so no witness answers and each pass of the rounds takes 40 s. Each border
took a membership step of its own, and fences waited for all steps.

**Fix.** One step adds, replaces and removes any number of borders: the rounds over the previous members are what makes
a step safe, not its size. A step also no longer interrupts a fence or a change of witnesses that every member has
reported. The VMs connect after one wait.

The deterministic simulation then missed its convergence limit in one seed of 1,000: after a fence, the 4 s wait for
egress permits held up the membership too. Steps now proceed during that wait.

Rejected: settling a step without the witnesses or the wait when every border has reported. A border with an old disk
could then start with a membership of two, under which its permit never expires.

**Cost.** A step starts up to 1 s later while a fence is pending, or after that fence's wait for the witnesses.

**Tests.** `BorderMembershipTest.RollbackOfAPruneFencesAfterOneWaitForTheWitnesses`, and the configurations of
border_fencing.pml with `OLD_MEMBERS` and `NEW_MEMBERS`.
