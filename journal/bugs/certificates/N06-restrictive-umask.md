# N06: a restrictive umask gives a controller that cannot start

**Found by** an independent tester, a model. After `cluster init` under umask 027, the unit's user could not read
`controller.conf`, and `doctor`, which runs as root, saw no problem.

**Cause.** The modes of the configuration and its directories were left to the umask. The unit changes the owner of only the two
`controller` directories.

**Fix.** `cluster init`, and `join` of a daemon, write under umask 022. That includes agents and borders, which may create
`/etc/blocknat` before a controller joins. Keys keep the mode 0600, and a client's files still follow the user's umask.

**Cost.** None. Files that exist keep their modes.

**Test.** `test_installed_files_are_reachable_by_the_units_user_under_any_umask` in `tests/cluster/operations/test_controller_unit.py`.
