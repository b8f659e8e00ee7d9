# N105: a reload restarted every unfinished probation

**Found by** a model that compared commit 967fd65 with main. With a probation of 7 s and a reload every 3 s, a VM got no
echo reply for 60 s.

**Cause.** The end of a probation existed only in the daemon's heap. The successor also restarted it at its first
heartbeat, before any border had reported its revision.

**Fix.** The handover state lists each probation's remaining listening time. A process adds no progress unless a border
has the lease and, where probes are on, its last verdict on the address was a returned probe. Reloads during a router
outage therefore end no probation.

**Cost.** Each reload loses the time since the last returned probe, up to 5 s. A crash, a restart and a reload from an
earlier release still restart the probation: nobody knows whether a stray packet had restarted it.

**Tests.** `test_probation_ends_between_frequent_reloads`, `ProbationContinuesAcrossReloadsOnceABorderHasTheLease` and
`ReloadsDuringARouterOutageDoNotAdvanceAProbation`.
