# R05: a neighbour's flows empty a tenant's `flows` and `top`

**Found by** an independent tester, a model. A tenant with 5 flows saw none, beside another tenant's VM with 12,000.

**Cause.** The agent applied the limit to all of its VMs, and the controller removed the other tenants' rows afterwards.

**Fix.** A tenant's query names its gateways, and the agent selects those before it applies the limit. The controller still
filters the answer, so an older agent, which ignores the field, reveals nothing.

**Cost.** One new protobuf field.

**Test.** `test_flows_of_a_neighbor_do_not_use_up_a_tenants_limit` in `tests/cluster/operations/test_tenant_answers.py`.
