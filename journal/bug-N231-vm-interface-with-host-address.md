# N231: a VM whose interface had a copy of the host's address was refused

**Found by** an independent tester, a model, in a review of the fix of N216. The VMs' veths had the host's underlay address as a /32, as on a routed host. While that address was absent from `eth0`, the agent detached one VM and
ended its flows. No release had this bug.

**Cause.** The agent took the first interface with the underlay address for the underlay device. A guest's device is also the first if Linux lists it before `eth0`.

**Fix.** A TAP or veth counts as the underlay device only if it has the address with a prefix shorter than 32 bits.

**Limits.** A guest's device of another kind with such a copy is still refused while it is the first.

**Cost.** A veth that is the underlay device and has a /32 is not refused. The fast path's own check of N216 still keeps the inbound program on it.

**Test.** `test_vm_whose_interface_has_a_copy_of_the_underlay_address_stays_attached` fails without the fix.
