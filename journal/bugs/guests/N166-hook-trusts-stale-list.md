# N166: the libvirt hook takes a stale list as a verification

**Found by** an independent tester, a model. A controller without a leader listed a deleted VM, so a restarted guest had no VM for 10 minutes after the outage.

**Cause.** The CLI prints a stale answer with a warning and the exit status 0, and the hook ignored the warning.

**Fix.** A list with any warning verifies nothing, so the hook lists again within 10 s. It still acts on that list, with preconditions: refusing it would let an
unrelated warning stop the hook.

**Cost.** While the CLI prints any warning, each host's hook lists its VMs every 10 s instead of every 10 minutes. The load on the controllers was not
measured.

**Test.** `test_hook_takes_no_stale_list_as_a_verification`.
