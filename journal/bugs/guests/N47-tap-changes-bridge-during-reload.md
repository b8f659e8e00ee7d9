# N47: replies follow the agent's TAP to another bridge during a reload

**Found by** a tester, a model. With `--fast-path off`, a `tap:` device moves to another guest's bridge while the agent reloads
(the test delays the new program's start), and a reply arrives. The guest on the other bridge receives the replies that were
queued, until the first pass.

**Cause.** An imported binding has `guest_link_index` 0, for which `has_guest_port` (src/attachment/tap_monitor.cpp) returns true.

**Fix.** `FlowOwner` saves `master_index` and `guest_link_index`, and `attach_device` restores them.

**Not covered.** 3ece287 saves no bridge, so a move during the one reload that upgrades from it goes unnoticed.

**Cost.** Two more integers for each VM in the saved state.

**Test.** `test_no_reply_follows_a_tap_that_changes_its_bridge_during_a_reload` in `tests/cluster/hosts/test_guest_acceptance.py`.
