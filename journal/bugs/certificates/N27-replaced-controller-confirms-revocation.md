# N27: a replaced controller confirms a revocation

**Found by** an independent tester, a model. The old machine of a replaced controller booted again, and answered
`certificate revoke` with success and a warning. The others reject that machine, so the revocation never took effect.

**Cause.** A controller served administrative writes without hearing any other controller.

**Fix.** That of [W31](W31-missed-revocations.md): without a majority, a controller refuses with 503 and the CLI moves on.

**Cost.** None beyond that of W31.

**Test.** `test_replaced_controller_does_not_confirm_a_revocation` in `tests/cluster/operations/test_controller_membership.py`.
