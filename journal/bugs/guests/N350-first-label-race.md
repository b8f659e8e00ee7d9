# N350: setting a VM's first `guest_id` could end its flows

**Found by** the rolling-upgrade test, once, on a loaded machine. The agent logged that the device had no label, and attached it 7 ms later.

**Cause** (from reading). The agent labels an accepted device itself, and the orchestrator may do so at the same moment. If the orchestrator won after the agent had
listed the links, the agent's request failed, and it went on with its old list, which lacked the label.

**Fix.** The agent lists the links again after any attempt. `blocknat attach` succeeds if it loses the same race.

**Test.** `test_loaded_cluster_of_the_previous_release_upgrades_node_by_node` has the race, but does not force it.
