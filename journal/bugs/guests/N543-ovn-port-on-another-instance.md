# N543: an OVN port on another instance kept its flows

**Found by** an independent tester (a model), before any release. A port was detached, and attached to an instance on another chassis within 5 s.

**Cause.** The `guest_id` was the port's ID alone, so this looked like a migration.

**Fix.** It includes `neutron:device_id`. A binding whose copy of that key differs counts as unbound, because one database is then behind. N470 remains.

**Test.** `test_port_on_another_instance_gets_no_reply`.
