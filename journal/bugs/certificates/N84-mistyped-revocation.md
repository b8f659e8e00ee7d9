# N84: the revocation of a mistyped name looked like a success

**Found by** a model that compared the code with [the abandoned tree](../../reviews/abandoned-tree.md).

`certificate revoke viewer alcie` printed "revoked on ...", and `alice` kept her access.

**Cause.** Any valid name can be revoked, since a name may have only a join token, or an idle certificate of 0.1.0 that no controller has on record.

**Fix.** The controller asks its peers for their client inventories, and the answer has a warning if none has that role and name. The abandoned tree made the CLI fail
instead. That would break the documented revocation of a token, which the controllers cannot tell from a mistake.

**Cost.** One more exchange with the peers for an unknown name. **Test.** `test_revocation_of_an_unknown_name_says_so`.
