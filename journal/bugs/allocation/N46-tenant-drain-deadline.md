# N46: a tenant cannot drain an address with a duration as its deadline

**Found by** a tester, a model, in the fix of [N21](N21-drain-deadline-clocks.md). Commit 3ece287 does not have it. For the role
`tenant`, `address drain --deadline 2h` fails with 403. A timestamp, or no deadline, works.

**Cause.** The request now has the field `drain_timeout_ms`, and `TenantRequestChecker` forbids every field that it does not list.

**Fix.** The checker lists the field. It has no cost.

**Test.** `test_tenant_drains_its_address_with_a_deadline`.
