# N162: a restore after the loss of all disks forgot a longer `udp_timeout`

**Found by** an independent tester, a model. The timeout went from 3 s to 120 s after a backup, and all controllers lost
their disks. After the restore, up to 162 of 3,000 answers for one VM reached another.

**Cause.** The fix of W06 inherited the timeouts only from the controller's own state, which was empty.

**Fix.** While no controller has its revision, a border reports each address's longest duration beside its membership. A
restore takes the maximum per address over its own state and all reports. One maximum for the region would have let one
tenant's timeout stop every tenant's UDP.

**Limit.** The controller that takes the restore must have heard a border of this release.

**Cost.** During a control plane outage, each report grows by 4 bytes per address, or 8 with a probation, and takes one
pass over the addresses.

**Tests.** `RestoreRouteTest.KeepsTheTimeoutsThatOnlyABorderKnowsForTheirAddresses` and
`BorderReportTest.ReportsTheMembershipWhileNoControllerHasItsRevision`.
