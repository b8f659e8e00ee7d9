# N82: the hook declares a guest again after its post-copy migration has failed

**Found by** a model, in commit 967fd65, from which the fix and the test are ported. The source declared the VM again, although the
guest runs only on the destination.

**Cause.** `DEPARTED_STATES` had `paused (post-copy)`, which is no prefix of `paused (post-copy failed)`.

**Fix.** It has both. There is no cost.

**Test.** `test_source_does_not_declare_a_guest_whose_post_copy_migration_has_failed` in `tests/cluster/hosts/test_libvirt_hook.py`.
