# W10: offloaded TCP without DF repeated IP identifications, and used other VMs'

**Found by** an independent tester (a model). An upload without DF, behind a path MTU of 1,492 with 2% fragment loss, arrived with wrong
bytes within 9 s. The checksum caught 131 to 1,372 more splices per run. Among 64 VMs, over 300 identifications were used by two.

**Cause.** The kernel program took one identification for an offloaded packet, and the device numbered up to 45 segments from it.

**Fix.** The program takes a run of identifications that lies within one block: it advances the counter by twice the segment count, so that
one atomic addition is enough. It does so only if the VM has 256 ports, so that no value recurs within 64 packets, and otherwise leaves the packet to the daemon.
A VM that sends TCP without DF asks at once for 256 to 1,024 ports while the pool has room.

**What failed.** At first the demand grew with the count of identifications, at the next periodic evaluation. That left 4 to 19 splices, all caught
by the checksum, in the first 1.5 s of each upload (four runs). With 64 identifications, a single segment from the kernel probably overtook a batch in the daemon.
Asking for all 1,024 ports at once left none (three runs). Setting DF was rejected: a guest that clears it may ignore ICMP errors.

**Cost.** Such a VM holds up to 16 blocks. In a short pool it keeps its floor, its offloaded packets take the daemon's slower path,
and it has as few as 64 identifications, so only the TCP checksum guards against a splice of its own segments.

**Tests.** `ChecksumOffloadTest.SegmentsWithoutDfGetDistinctIdentificationsFromTheirVmsPorts` and
`DemandTest.OnlyTcpWithoutDfAsksForIdentificationsAndOnlyWhileThePoolHasRoom` fail without the fix. Both reproducers pass.
A tester found regressions in the first versions: N39, N40, N65 and N66.
