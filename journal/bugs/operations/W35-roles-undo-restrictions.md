# W35: a role undoes an operator's restriction

**Found by** an independent tester, a model. A `hypervisor` gave a suspended VM another `interface` and declared its guest under
another name. A `tenant` moved its VM to its gateway without `denied_destinations`. Both guests connected.

**Cause.** The checks protected the fields that hold a restriction, but not the fields that decide what it applies to.

**Fix.** In `check_request_scope`, neither role may change a suspended VM, or declare another VM with its address in its gateway.
A tenant moves a VM only to a gateway that has each rule of the old one, and its `flow_log`, which had the same hole. Rules are
compared for equality: an equivalent but differently written list needs an orchestrator.

Suspending the second VM too was the alternative. It would leave the operator with VMs to resume that nobody suspended.

**Limit.** A hypervisor is trusted for its own guests. With another interface name and another address or gateway, a guest cannot
be told from a new one.

**Cost.** A changed VM is compared with the VMs of its gateway.

**Test.** `RoleRestrictionsTest` in `tests/state/resources/role_restrictions_test.cpp`.
