# N110: `--wait` succeeds before the agent has opened a VM's interface

**Found by** an independent tester, a model, and in commit 967fd65, from which the fix is ported. A guest that connected at once lost its
first packet, and the TAP of a `tap:` VM could still be missing.

**Cause.** The agent reported the configuration when it had only asked another thread to open the interface.

**Fix.** Its reports have `is_opening_interfaces` until that thread has looked for each interface, and `--wait` waits for that too. With an
earlier agent or controller the field is absent, and the wait is as before.

**Cost.** One more report for each change that adds a VM. A wait includes the host's pass over its interfaces, even for another VM.

**Test.** `test_apply_waits_until_the_agent_has_created_its_tap` in `tests/cluster/hosts/test_guest_replacement.py`.
