# W17: the libvirt hook overwrites, then deletes, another tenant's VM

**Found by** an independent tester, a model. A domain `web` replaced the manifest's VM `web` of another gateway, and deleted it
when it stopped.

**Cause.** To adopt the declarations of the hook of 0.1.0, the hook took every VM with the domain's name for its own.

**Fix.** One predicate decides adoption, migration and deletion: the name and the gateway are the domain's, and the VM has either
the domain's device, or its address and an automatically numbered device. The release marker now holds the guest, so the deletion
can apply it too. The same device alone is not enough: another tenant's stopped VM can name the `vnet0` that the domain got.

**Cost.** If a guest that 0.1.0 declared changes its gateway before its first restart, it is declared as `NAME.HOST`, and the
old VM stays until an operator deletes it. The agent serves no guest of the hook through that VM.

**Test.** `test_domain_leaves_a_declared_vm_with_its_name_alone` in `tests/cluster/hosts/test_libvirt_hook.py`.
