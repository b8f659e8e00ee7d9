# N48: the upgrade from 3ece287 loses a few replies of `tap:` VMs

**Found by** a tester, a model. With `--fast-path off`, an agent of 3ece287 is reloaded into this release while a `tap:` VM
receives a stream. 1 to 12 replies are lost, about a millisecond's worth. The flow continues.

**Cause.** Without a `FlowOwner`, `set_binding` starts `TapMonitor` only in `apply_update`
(src/attachment/device_manager.cpp), which does not wait for its first list of links. Until then `has_guest_port` returns false.

**Fix.** `attach_device` starts the monitor for every TAP of the agent, and waits for the links if the TAP is imported.

**Cost.** A reloaded agent with a `tap:` VM waits for one list of the links before it continues. The time was not measured.

**Test.** `test_upgrade_loses_no_reply_on_the_agents_tap` in `tests/cluster/hosts/test_guest_acceptance.py`.
