# R10: the status page hid that its lists were incomplete

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** With a dead agent, the top destinations were "None" and old refusals looked current. The lists stopped at
  five rows without saying so.
- **Cause:** The page ignored `warnings`, and `stale` in the refusals.
- **Fix:** Each list shows the warnings, says "Unknown" if it is empty and has any, and fetches a sixth row to know
  whether it is cut.
- **Cost and limits:** None.
- **Test:** `test_page_marks_old_refusals_and_missing_destinations`, `test_page_says_that_a_list_is_cut`.
