# N130: a controller whose clock was far ahead renewed certificates without end

**Found by** an independent tester, a model. With a clock 300 days ahead, a controller issued 27 certificates in 25 s, against 4 before the fix of N113.

**Cause.** That fix dated a certificate by the majority's clock, but a node decides by the issuer's own clock whether to renew. The new one was due at once.

**Fix.** The validity counts from the later of the two clocks.

**Cost.** A clock that is ahead lengthens its certificates by that much, as in release 0.1.0.

**Test.** `test_controller_with_a_wrong_clock_issues_a_certificate_that_is_not_due`.
