# R09: the status page showed stale answers as current

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** A controller without a leader answered from an old state, and the page said that a new gateway did not
  exist.
- **Cause:** `ui` dropped the header `blocknat-stale`, and the page did not read it.
- **Fix:** `ui` passes it on. The page warns, dims the tables, and does not claim that a gateway is missing.
- **Cost and limits:** None.
- **Test:** `test_page_never_substitutes_a_gateway_or_shows_old_data_as_current`.
