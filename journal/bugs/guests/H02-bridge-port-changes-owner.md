# H02: a VM that takes over a bridge port has no NAT

**Found by** an independent tester, a model. After a device got another VM's alternative name, nothing passed, and `diagnose` found
no problem.

**Cause.** Updates are applied in the order of their IDs. If the new owner came first, the old one's `detach_vm` removed its
program, while its socket still declined every frame.

**Fix.** `detach_vm` leaves the program of an interface that another VM has. Applying losses first would not cover two VMs that
swap their devices.

**Cost.** Each detachment scans the host's VMs.

**Test.** `test_vm_that_takes_over_a_bridge_port_has_the_nat` in `tests/cluster/hosts/test_attachment_recovery.py`.
