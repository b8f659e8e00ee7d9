# N173: a revocation had no effect after a rebuild from an old `/etc/blocknat`

**Found by** an independent tester, a model. An admin had been revoked and readmitted after the copy. `certificate
revoke` then succeeded, and the admin kept working.

**Cause.** The revocation raised the registry's generation from 0 to 1, which the admin's certificate already had.

**Fix.** A certificate's generation proves the revocation of all lower ones. The inventory raises the registry to each
generation that it sees, which also revokes the older certificates again.

**Still open.** A revocation that is in no copy stays lost until the name's newer certificate is used. If that certificate
has been idle since the rebuild, one revocation does not cover it. The manual now says when to repeat the copy.

**Cost.** One lookup in the registry per request.

**Tests.** `test_revocation_covers_a_readmission_that_a_copy_of_the_configuration_lacks`.
The open part has the expected failure `test_revocation_covers_an_idle_readmission_that_a_copy_of_the_configuration_lacks`.
Generations drawn from the wall clock could close it. That was not tried: it makes revocation depend on right clocks.
