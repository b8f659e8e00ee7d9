# N151: a cluster whose controllers' certificates had all expired could not start

**Found by** an independent tester, a model. The logs and both CAs' keys were intact, and every command failed with
`certificate has expired`.

**Cause.** A controller got certificates only through an API over TLS.

**Fix.** A controller with `authority` that starts with an expired certificate issues both of its own, for the same
keys, generation and CA. It does not if its registry revokes it. A replaced controller that does not know it keeps its
old generation, which its peers reject.

**Cost.** Expiry no longer excludes a stopped controller. It held the CAs' keys anyway.

**Tests.** `test_controller_renews_its_expired_certificates_at_its_start`.
