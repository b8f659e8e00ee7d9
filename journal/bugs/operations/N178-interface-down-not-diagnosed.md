# N178: `diagnose vm` finds no problem while the VM's interface is down

**Found by** an independent tester, a model.

**Cause.** The agent attaches an interface that is down, so that its flows survive, and reported only interfaces that it had not attached.

**Fix.** Each pass lists the VMs whose interface is down. They stay attached, and have an error in `diagnose vm` and `blocknat_agent_unattached_vms`.

**Cost.** One more lookup of each VM's link in every pass; its time was not measured. An interface that is down on purpose now counts as an unattached
VM.

**Test.** `test_interface_that_is_down_is_diagnosed_and_keeps_its_flows`.
