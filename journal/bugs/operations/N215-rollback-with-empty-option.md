# N215: the rollback of a failed reload exited if an option was an empty string

**Found by** an independent tester, a model. An agent ran with `flow-log = ""`, and a reload failed after `--check`. The previous program then exited with `--flow-log: 1 required TEXT missing`, which breaks AG3.

**Cause.** The rollback passed each option as `--name=value`. CLI11 takes the argument after `--name=` as the value.

**Fix.** An empty value is an argument of its own.

**Cost.** None. The running program writes these arguments, so a reload from an older one can still fail in this way.

**Test.** `test_failed_handover_returns_to_options_that_are_empty` fails without the fix.
