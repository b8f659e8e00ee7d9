# N173: a revocation had no effect after a rebuild from an old `/etc/blocknat`

**Found by** an independent tester, a model. An admin had been revoked and readmitted after the copy. `certificate
revoke` then succeeded, and the admin kept working.

**Cause.** The revocation raised the registry's generation from 0 to 1, which the admin's certificate already had.

**First fix.** A certificate's generation proves the revocation of all lower ones. The inventory raises the registry to each
generation that it sees, which also revokes the older certificates again. That missed a certificate that had been idle since the rebuild.

**Second fix.** A revocation or controller replacement takes the controllers' time as its generation, in seconds since 2024, or the
previous generation plus 1 if that is higher. A wrong clock therefore revokes no less than the counter did. Both earlier releases store and compare
32 bits, so no format changes.

| Rejected | Why |
| --- | --- |
| Unix seconds | Sessions announce the sum of the controllers' generations in 32 bits, which three replacements would overflow. Five now fit until 2051. |
| No upper bound | One revocation by a clock that is far ahead would leave no higher generation. The clock gives at most 2^31. |

**Left.** The idle certificate is still missed if the clocks are behind the time of the lost revocation, or a controller of an earlier release takes the
request. A revocation that is in no copy must be repeated.

**Cost.** One lookup in the registry per request. `certificate list-revoked` shows large generations, not counts.

**Tests.** `test_revocation_covers_a_readmission_that_a_copy_of_the_configuration_lacks`,
`test_revocation_covers_an_idle_readmission_that_a_copy_of_the_configuration_lacks` and `IdentityRegistryTest.*`.
