# N113: a controller whose clock was over a year behind issued expired certificates

**Found by** an independent tester, a model. During a rotation, nodes that asked that controller saved an expired certificate over a valid one, and could not renew again.

**Cause.** A certificate's expiry came from its issuer's wall clock alone. So did a join token's.

**Fix.** Both use the median of the controllers' clocks (N73). A lone controller still trusts its own. No cost.

**Test.** `test_controller_with_a_wrong_clock_issues_a_certificate_that_is_not_due`. The tester's script passes. N129 and N130 complete the fix.
