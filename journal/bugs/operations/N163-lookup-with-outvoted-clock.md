# N163: an outvoted clock still made `lookup` name another tenant

**Found by** an independent tester, a model. The answering controller's clock was 20 s behind, and `lookup --at 2s` named an address's previous tenant.

**Cause.** The log has the majority's time (N73), but the API took "now" from the local clock.

**Fix.** `lookup`, `changes --until`, the check of a drain's deadline and the history recorder use the majority's time: see N137. No cost.

**Not changed.** A restore derives its epoch from the local clock, and from the highest promised epoch if that is greater.

**Test.** `test_leader_with_a_wrong_clock_uses_the_median_of_the_controllers`.
