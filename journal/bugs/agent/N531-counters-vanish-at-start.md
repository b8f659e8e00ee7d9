# N531: the fast path's packet counters vanished while an agent loaded its programs (fixed)

**Symptom.** `test_rules_apply_and_flows_continue_across_a_crash_of_the_agent` failed in 4 of 60 runs on a busy machine.

**Cause.** A restarted agent omitted `blocknat_fast_path_packets_total` until its own programs had loaded, although the pinned counters continued. The test took their
return for a forwarded packet, and killed the agent before the VM's new interface had a program.

**Fix.** The agent exports the pinned counters from its start.

**A wrong guess.** A new tcx link runs for an RCU grace period before it can be pinned, so a kill could also remove a program that had forwarded. Starting the
program after the pin left 3 failures in 80 runs. That change stays, since the window exists.
