# N131: loss of part of one border's share counted as silence

**Found by** an independent tester, a model, in the fix of [N44](N44-loss-toward-healthy-border.md). The router dropped half of the flows
toward one of four borders, as a dead member of a bond does. The block was released on time, and after the repair 3 of 10
streams that had never paused reached another VM.

**Cause.** A sample of probes ends as soon as every border has returned one, so this fault looked like random loss.

**Fix.** The low 16 bits of a probe's token now select its source address, source port and uplink. The agent repeats a lost probe with the same bits:
random loss lets a repetition pass, and a dead path does not. Six lost repetitions stop the address's holds until one returns. The samples stay, because they
also work with a router that does not hash, and with an earlier release's border.

Confirming a fault takes up to 3 s, so a hold's 12 probes per border are now spread over the time before that.

**Cost.** Up to 6 more probes after a loss, and one a second during a fault. More routine probes with holds of a few seconds, within the same budget.
A filter on one of the probes' source ports now stops the holds for good.

**Limit.** Probes are a sample. They miss the loss of a fraction f of one border's flows for a whole hold with a probability of e^(-12 f): 0.25% for a half,
and 5% for a quarter. No finite number of probes covers the hash of every peer.

**Tests.** `test_router_drops_half_of_the_flows_toward_one_border`, `HoldWaitsWhileTheRouterLosesHalfOfTheFlowsTowardOneBorder` and `RepetitionHasTheSameSource`.
