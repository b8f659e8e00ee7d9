# N205: a revoked lease on a removed address never ended its holds

**Found by** an independent tester, a model. An address that the router no longer carried was replaced. An idle VM kept 3,000 held tuples and, for
them, 48 blocks of the new address. `BlocknatAddressProbesFail` fired until the agent was restarted.

**Cause.** The agent probed the address of every lease with a hold. Borders drop the probes of an address outside the region, and time without answers
counts toward no hold.

**Fix.** The agent probes only the addresses on which it has a committed lease. On the others, the holds run by the clock: borders drop the packets of a
revoked lease, so an outage hides nothing.

Erasing the records of a lease that is no longer listed was rejected. A block that returns to its VM has no probation, so those records are what keeps
an earlier guest's replies from the next guest. See [N214](N214-reissued-block-holds.md).

**Cost.** A pass over the host's leases each second. The tuples stay for one more hold after the revocation.

**Tests.** `RevokedLeaseTest.HoldsEndAndProbesStopOnAnAddressWithoutACommittedLease` fails without the fix. `OutageStillStopsTheHoldsOfAReissuedBlock` checks its limit.
