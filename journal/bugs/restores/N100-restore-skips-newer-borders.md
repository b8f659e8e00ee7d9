# N100: a restore did not fence the borders that were added after the backup

**Found by** an independent tester, a model. A region had grown from three borders to five. The two new ones were partitioned
with a host during a restore, kept forwarding its old leases, and replies reached another VM.

**Cause.** The restored state had the backup's border membership, so the fence of every block passed without the others.

**Fix.** A restore keeps the membership of the state that it replaces, from the controller or from a border that is ahead of it.
The leader then changes it to the declared borders with the
usual rounds. A union of both would not do: the backup's former members would dilute the quorum.

**Limit.** If neither the controller nor any border that it hears has a newer state than the backup, nothing shows the added borders.
The same holds for a long hold: `test_restore_keeps_a_long_hold_that_is_newer_than_the_backup` is expected to fail if the only border was down.

**Cost.** After a restore, fences wait for unreachable newer borders until `confirm-down`.

**Tests.** `RestoredMembershipTest` and `BorderReportTest.ReportsTheMembershipWhileNoControllerHasItsRevision`.
