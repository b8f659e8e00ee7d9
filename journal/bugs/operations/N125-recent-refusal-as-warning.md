# N125: `diagnose vm` showed a current cause as a warning

- **Found by:** an independent tester, a model.
- **Symptom:** After refusals at `max_ports_per_vm` and then one for a private address, only the latter was an `error`.
- **Cause:** An agent kept the time of only a VM's last refusal, so `check_refusals` knew no other reason's age.
- **Fix:** The agent samples the counters every 5 s, with or without a controller, and gives a reason whose counter has
  grown the time of the VM's last refusal. Reports and queries carry those times.
- **Rejected:** A time per reason in the flow memory, which changes its layout.
- **Cost and limits:** A reason can stay an `error` for a few seconds too long. A new agent process can date only its
  predecessor's last reason; any other is a `warning` until it applies again.
- **Tests:** `RefusalTimesTest`, `test_each_recent_refusal_reason_is_an_error`.
