# O15: one tenant's queries stalled the agent

- **Found by:** an independent tester, a model.
- **Symptom:** 128 clients asked for the flows of an idle VM once a second. Beside a VM with a million flows, a third
  VM's ping had gaps of up to 17 s.
- **Cause:** Each query scanned every VM's table on the packet thread, without any limit on their rate.
- **Fix:** A query scans only the VMs that it selects. That leaves a tenant's own large VM and dry runs, so
  `QueryScheduler` also limits queries of more than 0.2 ms to a tenth of the time, cheapest first, after a burst of 100
  ms.
- **Rejected:** Measuring each query's time: the core has no clock.
- **Cost and limits:** Under a flood, a query about a large table goes unanswered, and the API names the host in
  `warnings`. Costs are estimated from record counts, and one scan is not interrupted.
- **Test:** `QueryBudgetTest`.
