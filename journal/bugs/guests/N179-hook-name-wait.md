# N179: the libvirt hook waits 7.6 s for a migrated guest's name

**Found by** an independent tester, a model. The manual says 5 s.

**Cause.** Only a retry checked the time, and the delay between retries doubled.

**Fix.** The delay stays at 0.2 s during that wait.

**Cost.** Up to 25 scans instead of 6 for such a migration.

**Test.** `test_migrated_guest_whose_name_is_taken_is_declared_when_the_wait_ends`, on a simulated clock.
