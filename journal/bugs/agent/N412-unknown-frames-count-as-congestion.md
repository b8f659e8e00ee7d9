# N412: frames of an unknown protocol caused refusals (fixed)

**Found by** an independent review (a model), before any release.

**Symptom.** 300 broadcast frames a second with an unhandled EtherType made an idle link of a host or a border count as
congested. Four in five connections of a VM at 1,500 a second were refused.

**Cause.** `LinkLoadMonitor` counted `rx_dropped`, which Linux also increments for each such frame.

**Fix.** Only `rx_missed_errors` and `rx_fifo_errors` count.

**Remaining.** An overflow that appears only in `rx_dropped` starts no limit: that of the RPS backlog, or of a driver
that reports its ring there.

**Test.** `test_frames_of_an_unknown_protocol_cause_no_refusal`.
