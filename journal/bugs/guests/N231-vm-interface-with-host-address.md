# N231: a VM whose interface had a copy of the host's address was refused, or lost its fast path

**Found by** an independent tester, a model, in a review of the fix of N216. The VMs' veths had the host's underlay address as a /32, as on a routed host. While that address was absent from `eth0`, the agent detached one VM and
ended its flows. After a start of the agent, such a VM had no fast path for 5 s, and then took the `gateway_port` path.

**Cause.** The agent took the first interface with the underlay address for the underlay device. A guest's device is also the first if Linux lists it before `eth0`.
The fast path attached the inbound program to every interface with that address, and since N216 the VM's program no longer replaced it.

**Fix.** A TAP or veth counts as the underlay device only if it has the address with a prefix shorter than 32 bits. An interface with a /32 gets the inbound program only if it has a route to a border.

**Limits.** A guest's device of another kind with such a copy is still refused while it is the first.

**Cost.** A veth that is the underlay device and has a /32 is not refused. The fast path's own check of N216 still keeps the inbound program on it.
On an uplink with a /32 and without a route to any border, replies take the path through the agent.

**Tests.** `test_vm_whose_interface_has_a_copy_of_the_underlay_address_stays_attached` and `..._keeps_its_fast_path` fail without the fix.
