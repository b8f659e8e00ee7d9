# R04: counters were wrong after a reboot, a deletion and an upgrade

- **Found by:** an independent tester, a model.
- **Symptom:** A rebooted host's old counters stayed current. A gateway's series lost a VM's last seconds. After the
  upgrade from 0.1.0, a VM with only inherited flows showed no traffic.
- **Cause:** A report without active VMs was an empty string, which means no report. A removed VM had no final report,
  and the API counted only declared VMs of hosts that still had one. The import dropped the old counters, and reports
  omitted VMs with `created_flows == 0`.
- **Fix:** A report is never empty, and omits only VMs whose counters are all zero. The agent lists a removed VM's final
  counters at once and for 5 minutes. Each scrape decodes every host, and the API learns each VM's host and gateway from
  the log, so it counts a VM that no scrape saw declared. The import keeps the counters.
- **Rejected:** Letting the report name a removed VM's gateway: any agent could then inflate any tenant's series.
- **Second fix:** A tester, a model, still lost the final counters with a crash, a reboot and a `host reload` before the
  next scrape: controllers keep only a host's last report. When a report replaces one that lists a VM that it lacks,
  the API now counts that VM first. Counting every report was rejected: reports can be reordered between controllers,
  and a lower counter is taken for a restart.
- **Cost and limits:** A scraped controller decodes two reports for each that differs from its predecessor. Traffic that
  no report carried is lost: the last 5 s before a reboot, or a deleted VM's if the agent ends before it can report.
- **Test:** `UsageReportTest`, `UsageCacheTest`, and
  `test_final_counters_survive_a_restart_before_the_next_scrape`.
