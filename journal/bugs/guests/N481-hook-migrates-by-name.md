# N481: a migrating VM named NAME.HOST lost its flows (fixed)

**Cause.** The destination's hook guessed the VM's name from the domain's and its own host's. It cannot know the source's name, and a
`hypervisor` could not list another host's VMs. The source matched libvirt's events by name too, which failed after the first move.

**Fix.** The destination asks for the VM with its guest's ID. A `hypervisor` gets another host's VM only if that allows migration, when it
could take the VM anyway. The source matches events by label.

**Test.** `test_vm_with_a_hosts_name_keeps_its_flows_through_two_migrations`.
