# N83: without systemd, removing the package leaves the agent's programs attached

**Found by** a model, in commit 967fd65, from which the fix and the test are ported.

**Cause.** `prerm` ran `blocknat-agent --detach` only in its branch for systemd.

**Fix.** It runs it on every host with an agent's configuration. An agent that still runs holds its lock, so the command then prints
an error and changes nothing.

**Cost.** Without systemd, a removal now also ends the flows that the kernel programs still forwarded.

**Test.** `tests/cluster/operations/test_package_removal.py`.
