# N50: a repeated `delete vm --wait` times out on an unrelated host

**Found by** a tester, a model, in the fix of [R01](R01-wait-previous-host.md). Commit 3ece287 does not have it. While any host of
the region is disconnected and has missed a change, the deletion of an absent VM gets 202 with that host in `pending_nodes`. A dead
host ends this with its fence, and an isolated one never does. It also happens to a `hypervisor`, whose VMs can only be on its own host.

**Cause.** `RolloutTracker` does not know where an absent VM was, so it awaits every host.

**Fix.** Every controller records from the log which host lost each VM (see R01). A `hypervisor`'s request awaits only its own host.

**Limit.** A controller knows no deletion from before the checkpoint that it started from. It therefore still awaits a host that has been
disconnected since then, which errs on the safe side.

**Cost.** That of R01: each controller keeps a name and a host for each VM.

**Test.** `test_repeated_deletion_ignores_an_unrelated_host`.
