# N155: the hosts that were heard last after a mass silence were revoked

**Found by** an independent tester, a model. All eight hosts were cut off for longer than `host_timeout`, and reconnected at one instant. Two to four
of them then lost their leases and flows.

**Cause.** The leader hears the hosts over about a second. The suspension ended as soon as half had been heard, and the others had expired long before.

**Fix.** Revocation stays suspended for `host_timeout` after a mass silence, also after one that ends just before the hosts expire. Only silences of
at least 2 s start that wait: with a very short `host_timeout`, ordinary reports would otherwise keep renewing it.

**Cost.** A host that has died during such an outage is revoked up to `host_timeout` later.

**Test.** `RevocationTest.HostsHaveAHostTimeoutToReturnAfterAMassSilence`.
