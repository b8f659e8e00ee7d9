# N62: `--wait` on a lagging follower awaits the wrong hosts

**Found by** a tester, a model, beside the fixes of [R01](R01-wait-previous-host.md) and [W24](../control-plane/W24-stale-reads.md). Commit 3ece287
has it too. A follower that had not yet seen a VM's creation answered its suspension with `synchronized: true`, while the VM's host
was cut off from the controllers.

**Cause.** `RolloutTracker` is built from the serving controller's replica when the request arrives, and only reads wait for the
current state.

**Fix.** The tracker looks up the hosts of suspended VMs again after the commit, when the replica has caught up.
It selects the previous hosts of deleted and moved VMs after the commit too, from the log (see R01).

**Rejected.** A read barrier before each write with `wait`, which costs a 503 whenever the barrier times out.

**Cost.** One more lookup for each such VM in a request with `wait`; its time was not measured.

**Test.** `test_lagging_follower_waits_for_the_host_of_a_new_vm` and
`test_lagging_follower_waits_for_the_new_host_of_a_deleted_vm`.
