# N111: the hook does not restore `additional_prefixes` or `interface`

**Found by** an independent tester, a model. A prefix that an admin had added to a hook's VM stayed until the guest's next restart.

**Cause.** `Guest.is_declared_by` compared no prefixes. A VM with another `interface` looked like another tenant's VM of that name (W17), so the guest
was declared a second time.

**Fix.** It requires that there are no prefixes. The hook also keeps the name and UID of each running guest's VM in `declarations.json` in its run
directory, and restores the VM that has both.

**Limit.** The hook learns the UID at its first scan after the declaration, and forgets it when the guest stops.

**Cost.** Each list of a host's VMs rewrites one small file. The time was not measured.

**Tests.** `test_hook_removes_a_prefix_that_someone_else_has_added` and `test_hook_restores_an_interface_that_someone_else_has_changed` in
`tests/cluster/hosts/test_libvirt_hook.py`.
