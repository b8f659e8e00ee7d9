# N132: `--wait` succeeds before a bridged VM's gateway port forwards

**Found by** an independent tester, a model, in the fix of N110. On a host with bridge rules, the guest's first datagram after
`apply --wait` was lost in 17 of 24 declarations, and in none of 24 without such rules.

**Cause.** The agent counted "the gateway port does not forward yet" as the result of opening the interface. Linux enables a new
bridge port up to 1 s later.

**Fix.** `is_opening_interfaces` stays set while such a port does not forward, for at most 5 s. Without that limit, a bridge that is
down would block every `--wait` for the host's other VMs.

**Not covered.** With STP and a forward delay above 2 s, `--wait` returns before the port forwards.

**Cost.** A `--wait` for that host takes up to 1 s longer, or 5 s with STP.

**Test.** `test_apply_waits_until_the_gateway_port_forwards` in `tests/cluster/hosts/test_guest_replacement.py`.
