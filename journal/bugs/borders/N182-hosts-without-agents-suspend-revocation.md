# N182: agents that failed one by one added up to a mass silence

**Found by** an independent tester, a model. One of three agents died, and a second host was powered off later. Neither was ever revoked, and a
suspended VM of the first kept sending.

**Cause.** Since [O12](../agent/O12-paused-agent-loses-flows.md), the first host stays a silent lease holder for an hour. Before, its revocation removed it from the count.

**Fix.** A host leaves both counts at the moment when only its kernel program prevents its revocation, until its agent is heard. Counting every host
whose program answers as heard was rejected: when all agents fail together, the hosts without the fast path would be revoked.

**Left.** A new leader counts such hosts again. If they are a mass silence, it revokes nothing and raises `RevocationSuspended` until agents return.

**Cost.** The leader checks a set of such hosts at each search for hosts to revoke; the time was not measured. A mass silence is judged among fewer
holders.

**Tests.** `RevocationTest.AgentsThatFailOneByOneAreNoMassSilence` and `RevocationTest.HostCountsAsAHolderAgainAfterItsAgentReturns`.
