# N11: the libvirt hook ends a suspension

**Found by** an independent tester, a model. A suspended guest restarted on another host, or with another MAC address. The hook
declared it as `NAME.HOST`, which was not suspended.

**Cause.** The suspended VM stays declared, so its name was taken, and the hook took the guest for a namesake.

**Fix.** The API refuses a `hypervisor` the address of a suspended VM ([W35](../operations/W35-roles-undo-restrictions.md)). An
orchestrator's credential is not restricted, so the hook makes the same check, and moves the suspended VM if it has the guest's label.

**Cost.** One more query for each new guest. Until `vm resume`, such a guest is not declared, so its connections time out instead
of being refused.

**Test.** `test_suspension_survives_another_host_or_mac_address` in `tests/cluster/hosts/test_libvirt_hook.py`.
