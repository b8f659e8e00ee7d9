# N129: with one controller down, a wrong clock still caused an expired renewal

**Found by** an independent tester, a model. One controller was down, and another restarted with a clock 400 days behind.
`certificate renew` saved an expired certificate over the valid one.

**Cause.** One of two clocks cannot be outvoted (N113), and a node saved any certificate that it received.

**Fix.** A node refuses a certificate that has expired by its own clock, and keeps its key and certificate.

**Limits.** A node whose clock is as far behind, such as that controller itself, still accepts one.

**Cost.** A node whose own clock is ahead by more than a certificate's validity cannot renew until that clock is corrected.

**Test.** `CredentialUpdaterTest.ExpiredRenewalDoesNotReplaceTheCertificate`.
