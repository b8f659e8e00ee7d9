# R11: a controller without state reported zero VMs

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** After all controllers were killed and one was started, the page showed 0 VMs, 0 blocks and 0 hosts.
- **Cause:** `/v1/status` counts the replica, which is empty before the log is loaded.
- **Fix:** The status has `caught_up`. While it is false, the page and the CLI print `unknown`.
- **Cost and limits:** The JSON counts stay numbers, because existing clients require them.
- **Test:** `test_page_never_substitutes_a_gateway_or_shows_old_data_as_current`.
