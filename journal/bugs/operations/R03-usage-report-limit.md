# R03: VMs past 16 KiB of a usage report read as zero

- **Found by:** an independent tester, a model.
- **Symptom:** With 300 active VMs on a host, 95 had zero counters and `stale: false`.
- **Cause:** The agent cut its report silently, and the API read a missing VM as idle.
- **Fix:** The limit is 256 KiB, and the report says whether it is complete. A VM that no report covers is `stale`, also
  just after a controller's start.
- **Rejected:** Pages of 16 KiB in turn: controllers keep only the last report and decode it on demand, so pages would
  be lost.
- **Cost and limits:** Larger heartbeats from crowded hosts only. An earlier controller discards reports above 16 KiB,
  so controllers are upgraded first, as always. An idle host with an earlier agent sends no report, so its VMs are
  `stale` until its upgrade.
- **Test:** `UsageReportTest.ListsEveryVmOfACrowdedHost`, `UsageCacheTest.VmIsStaleUntilAReportCoversIt`.
