# R13: paused controllers looked healthy, and then like an outage

- **Found by:** an independent tester, a model, in Chromium.
- **Symptom:** With two controllers paused, the page said `healthy` for 5 to 18 s. After they resumed, it briefly said
  that tenants could not connect.
- **Cause:** The page rendered the status only after all tables, whose requests wait for paused controllers. A resumed
  controller had heard no border lately, and took that for the borders' failure.
- **Fix:** The page polls the status by itself, and says `unknown` after 3 s without an answer. A silent border counts
  toward `NoHealthyBorder` only if the controller has run for 3 s, hears a majority, and no peer hears the border.
- **Rejected:** A process test that paused and resumed all three controllers passed without the fix, so it was dropped
  for the unit test.
- **Cost and limits:** A controller without a majority reports `degraded`, not `outage`, when all borders are silent.
- **Test:** `BorderOutageTest`, `test_page_stops_saying_healthy_before_its_request_times_out`.
