# W33: an open connection outlives its certificate

**Found by** an independent tester, a model. A keep-alive connection still wrote, and renewed its certificate, after that had
expired or its CA had been retired.

**Cause.** Only the handshake checked the expiry and the issuer. Each request checked revocation alone.

**Fix.** `Transport::find_certificate_defect` checks all three, for each API request and each message of a session. The chain is
verified again only after the trusted CAs were reloaded.

**Limit.** etcd checks its own connections only in the handshake, so a rotation still ends with a restart of the controllers.

**Cost.** A session reconnects when the certificate of its handshake expires, and at step 4 of a rotation. A client with a
connection pool gets one 401 then.

**Tests.** The two `test_open_connection_*` in `tests/cluster/operations/test_credential_lifetime.py`, and
`SessionTest.ClosesWhenThePeersAuthorityIsNoLongerTrusted`.
