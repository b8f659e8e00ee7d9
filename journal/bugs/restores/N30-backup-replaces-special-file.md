# N30: `backup save` replaces a link or a special file

**Found by** an independent tester, a model. The command replaced a symbolic link with a regular file and exited with 0, and the
link's target kept the old backup.

**Cause.** The atomic write renames over the path, whatever is there.

**Fix.** A link is followed. Anything that is not then a regular file is refused, and so is `-`. A dangling link is refused too,
because its disk may not be mounted.

**Cost.** None.

**Test.** `tests/cluster/operations/test_backup_target.py`.
