# H16: the hook never declares some domains, and one bad guest stops its renewal

**Found by** an independent tester, a model. Domains with a space, a colon or over 63 characters got no NAT. With one mistyped
gateway, the overdue certificate renewal did not run.

**Causes.** The domain's name was used as the VM's unchanged. The renewal ran only after a scan that found nothing to change.

**Fix.** Other characters become `-`, and the name is cut; a collision takes the existing fallbacks. The renewal follows every scan.

**Cost.** While the control plane is down and a renewal is due, each retry runs one more command.

**Tests.** `test_domains_whose_names_no_vm_can_have_are_declared` and
`test_guest_that_cannot_be_declared_does_not_stop_the_renewal` in `tests/cluster/hosts/test_libvirt_hook.py`.
