# N227: a reload loses the count of what an interface has just dropped

**Status: open.**

**Found by** a model, from a remark in [N204](N204-tap-queue-during-reload.md). A `tap:` VM overflowed its queue while the agent was paused, and the agent was then reloaded.
`blocknat_agent_interface_drops_total` did not include those frames. `ip -statistics link show` does.

**Cause.** `InterfaceDropCounter` takes its first sample of an interface as the baseline, and the handover has no samples. The drops between the old process's
last sample, up to 5 s before the reload, and the new one's first are in neither's count.

**Tried.** No fix was written. It needs the samples, which belong to the interface watcher's thread, in the handover. A baseline of zero would count a device's
whole history again at each reload.

**Cost.** None. Only the metric is wrong.

**Test.** `test_overflow_of_a_tap_is_counted_after_a_reload` is an expected failure.
