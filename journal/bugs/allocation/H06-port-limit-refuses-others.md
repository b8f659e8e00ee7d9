# H06: the limit toward one server refuses other destinations

**Found by** an independent tester, a model: 3 of 10,000 first flows to other destinations were refused as `vm_port_limit`.

**Cause.** Destinations share hashed counters, so the agent counts a destination's flows port by port. Retries toward the full one
spent the CPU budget for that, and without a budget the answer was always to refuse.

**Fix.** The count stops once too few ports remain to reach the limit, which for a destination with few flows is within about one block.
Without a budget, it still runs until it has found 32 live flows or probed 2,048 ports.

**Second fix.** A destination with more flows on the same counter was still refused. Retries toward the last eight destinations that were at the limit now stop at half of the budget's burst,
so the others get exact counts first.

**Cost.** About 32 more lookups per refusal without a budget. A busy destination on that counter can still be refused if its own counts spend the budget, or if more than eight are at the limit.

**Tests.** `LimitTest.RetriesAtThePortLimitCauseNoRefusal*`.
