# R12: the status page substituted another gateway

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** When the gateway on view was deleted, or another was selected with the controllers down, the panel showed
  a gateway that was not asked for.
- **Cause:** The default selection was the first row at each refresh, and a failed refresh left the panel as it was.
- **Fix:** The default is chosen once, and a new selection clears the panel until its data arrives.
- **Cost and limits:** None.
- **Test:** `test_page_never_substitutes_a_gateway_or_shows_old_data_as_current`.
