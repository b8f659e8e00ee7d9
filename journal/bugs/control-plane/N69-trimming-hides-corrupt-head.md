# N69: the trimming of checkpointed entries hides a corrupt head

**Found by** a tester, a model, in the fix of [N61](N61-corrupt-entry-before-checkpoint.md). With the log's head at its checkpoint,
one bit of the head's hash was flipped in the freshest controller's database, and all three were restarted. That copy replaced the two
intact ones, and no controller became the leader. Commit 3ece287 has it too, but the fix of [W21](W21-corrupt-database.md) had closed it.

**Cause.** The head does not match the last entry, so `verify_seed` tries the log without the entries that the checkpoint covers. No
entry is left, and `verify_log` then compares the head with nothing.

**Fix.** The head's entry is never trimmed there.

**Cost.** If that entry itself is corrupt, the copy counts as empty, even if the checkpoint covers it.

**Test.** `test_corrupt_head_at_the_checkpoint_of_the_freshest_log_does_not_stop_the_controllers`.
