# N31: a tenant could set timeouts below the NAT's own delays

**Found by** a model that reviewed the documented limits. It was not reproduced on a cluster.

**Cause.** A `tenant` could set `reuse_delay` to 0 and the UDP and ICMP timeouts to 100 ms, and got only a warning. Its
blocks were then released, without a probation, while a reply could still wait in an overloaded border for seconds. If the
address went to another tenant, that reply could reach the other tenant's VM.

**Fix.** A `tenant` may lower those three values only if `reuse_delay` stays above the 4 s that a round trip can spend
in the NAT. Operators keep the whole range, and a tenant can still update a gateway to which they gave shorter values.

**Cost.** A tenant's request for a `reuse_delay` of 4 s or less now fails with 403. Stored values do not change.

**Test.** `TenantTimeoutsTest`.
