# R01: `--wait` ignored the host that loses a VM

- **Found by:** an independent tester, a model.
- **Symptom:** `delete vm --wait` succeeded while the VM's host was cut off from the controllers, and the VM went on
  connecting.
- **Cause:** `RolloutTracker` awaited a VM's previous host only while it was connected. A request with settings or a
  prune also skipped the hosts of its deletions and suspensions.
- **First fix:** The previous host was read from the state before the request, and awaited until it had applied the
  change or had no unfenced lease. A tester, a model, broke that with a repeated move, a repeated prune and a request
  that also deletes the host, and found [N50](N50-deletion-awaits-unrelated-host.md) and
  [N62](N62-wait-on-lagging-follower.md).
- **Fix:** Every controller records from the log which host lost which VM, at which revision (`VmDepartures`). After the
  commit, `PreviousHostTracker` awaits those hosts by ID, so a deleted one too. A checkpoint has no such record, so a
  request that may be a repetition also awaits each host that is behind the controller's checkpoint.
- **Wrong guess:** That a reported config digest equal to the current one ends the wait. The lagging follower's test
  failed under load: a report from before the VM's arrival has that digest too. Only the applied revision counts.
- **Rejected:** Waiting for the host without a limit: no evacuation of a dead host would ever succeed. Storing the
  departures in the replicated state: a new format, for one rare case.
- **Cost and limits:** A move or a deletion on a dead host waits for its revocation (`host_timeout` plus the fence), and
  so does every later request for that VM, and a prune. Each controller keeps a name and a host per VM. A controller
  that has loaded a checkpoint since a host's deletion does not await that host's fence in a repeated request.
- **Test:** `tests/api/rollout_tracker_test.cpp`, `tests/cluster/operations/test_rollout_waits.py`.
