# N45: the hook never deletes a declaration of 0.1.0 when its guest stops

**Found by** a tester, a model. A guest whose VM has the domain's name and `vnet0`, as the hook of 0.1.0 declared it, is destroyed
under libvirt 9.0. It stays declared, with its floor, until the domain starts again.

**Cause.** libvirt passes the inactive XML to `release`, without an automatic device name. `parse_guest` then finds no NIC, and
`record_release` (deploy/libvirt/blocknat_hook.py) writes no marker.

**Fix.** A stopped domain without a NIC is a `Guest` with an empty device. Its marker matches a VM with the domain's name, gateway
and address on an automatically numbered device.

**Cost.** The marker of a stopped domain matches any automatically numbered device, not only the one that the guest had.

**Test.** `test_declaration_of_the_previous_hook_is_deleted_when_its_guest_stops` in
`tests/cluster/hosts/test_guest_acceptance.py`.
