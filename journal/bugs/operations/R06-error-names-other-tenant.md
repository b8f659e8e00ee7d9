# R06: an attachment error names another tenant's VM

**Found by** an independent tester, a model. After `vnet0` had passed to another tenant's guest, the first tenant read that VM's
name and interface in `attachment_error`.

**Cause.** Two of the agent's errors named the device's other user, and every role that may read the VM gets the text.

**Fix.** They name only the VM's own interface. An operator finds the other name with `ip link show` on the host.

**Cost.** That one command. An agent of an older release still sends the names.

**Test.** `test_attachment_error_does_not_name_another_tenants_vm` in `tests/cluster/operations/test_tenant_answers.py`.
