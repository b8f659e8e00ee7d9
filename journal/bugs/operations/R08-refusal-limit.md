# R08: an old refusal was explained with today's limit

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** After `max_ports_per_vm` changed from 200 to 0, the page and `diagnose vm` said that the VM had reached
  "its limit of 0 ports". The count beside it covered all reasons.
- **Cause:** The text put the current value into a sentence about the past.
- **Fix:** The text names the setting and labels the value as the current one. `vm_flow_limit` names both of its causes.
  The page says how many refusals had the last reason.
- **Rejected:** Recording the limit with each refusal: it would change the layout of the flow memory.
- **Cost and limits:** The value at the time of the refusal is not shown.
- **Test:** `DiagnosisTest.DoesNotPresentTheCurrentLimitAsTheOneThatWasReached`,
  `test_page_marks_old_refusals_and_missing_destinations`.
