# H10: a failed write of the declaration is never retried

**Found by** an independent tester, a model. A VM that was declared while the disk was full for 2 s was missing from the file. After
a reboot without controllers, its connections timed out instead of being refused.

**Cause.** `DeclarationFile` dropped the contents of a failed write.

**Fix.** It repeats the write every second, unless newer contents wait, and logs the first failure only.

**Cost.** None while the disk works.

**Test.** `test_declaration_is_saved_once_the_disk_accepts_it` in `tests/cluster/hosts/test_attachment_recovery.py`.
