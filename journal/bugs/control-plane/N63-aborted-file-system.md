# N63: a border cannot start on an aborted ext4 file system

**Found by** a tester, a model. Commit 3ece287 has it too. After ext4 had become read-only as it does after an I/O
error, a restarted border exited because it could not open `border.lock`. After a plain read-only remount it forwarded.

**Cause.** `lock_file` detected a read-only file system with `access`, which succeeds in ext4's `emergency_ro` state.

**Fix.** `lock_file` opens the file for writing, and after `EROFS` for reading.

**Limit.** A `border.state` that cannot be synced counts as an empty disk, so the border then needs a controller or a
peer for its lease map.

**Cost.** None.

**Test.** `test_border_starts_on_a_file_system_that_an_error_has_made_read_only`.
