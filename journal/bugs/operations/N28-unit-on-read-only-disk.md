# N28: the unit does not start a controller on a read-only disk

**Found by** an independent tester, a model, who ran the unit's commands by hand.

**Cause.** `chown -R` fails with EROFS even if the owner is right, and systemd then skips `ExecStart`.

**Fix.** The command has the prefix `-`. If the owner is really wrong, the daemon names the file that it cannot read.

**Cost.** None.

**Test.** `test_preparation_does_not_prevent_a_start_on_a_read_only_disk` in `tests/cluster/operations/test_controller_unit.py`.
It runs the command and applies systemd's rule for the prefix; no test runs systemd itself.
