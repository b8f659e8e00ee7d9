# W22: a commit that survived only on the borders was lost

**Found by** an independent tester (a model). One controller was down during a commit. The other two returned with an old
and an empty disk. The cold start waited for ever, and forcing it discarded a confirmed VM and its lease.

**Cause.** With a bare majority, S2 counts the borders' disks, but they only ever told a cold start to wait.

**Fix.** A seed that finds a border ahead requests the entries after its head, and appends those that continue its hash
chain. If the border has no such entries, the seed replaces its copy with that border's snapshot, which now has the VMs, the
leases' owners and the request IDs. The rounds of promises then start again with the border members of the new head. The
quorum rule is unchanged, and the recovered state is published only with the first entry of the new epoch.

It does so only once every controller runs, or when it is forced. An absent controller may have more than the borders, and
waiting for it also covers a second old disk. To continue without a dead one, replace it.

`border.state` keeps its format: `Snapshot.has_full_state` marks the snapshots with VMs, and earlier releases discard the
additions. An upgraded border reports that it lacks them. The leader then sends a snapshot, to which the border applies its
recent entries, so that its revision never decreases.

**Rejected.** The first fix recovered only entries, which reach back to the border's last snapshot at most. Keeping them until
every controller has them has no bound while one is down.

**Cost.** A border needs about 30 MB and 110 ms more at each start for 60,000 VMs, and 250 MB and 790 ms for 500,000 (one run).

**Tests.** `test_border_recovery.py`, `RecoveryCoreTest.Recovers...`, `BorderSnapshotTest`, `BorderReportTest.CompletesAState...`,
`erase_commit_from_controllers` and the mutant `border_snapshot` in the deterministic simulation, and `BORDER_RECOVERY` and
`WEAK_RECOVER_OLDER_SNAPSHOT` in the recovery model.
