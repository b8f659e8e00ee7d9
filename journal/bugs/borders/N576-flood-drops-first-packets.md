# N576: an inbound flood made a border drop a quiet VM's DNS queries

**Symptom.** With three copies on four CPUs, `test_flood_at_one_address_freezes_no_other_gateway[user-space]` lost 1 to 49 of 100 exchanges.

**Wrong guess.** The agent's flood limit was thought to relax during a pause of the flood. A trace showed a constant limit and no expired queue. The server's counters then showed
that the queries were lost, not the replies.

**Cause.** A border with a backlog drops the first packets of its busiest senders. The backlog came from the flood, and the only VM that sent queries was the busiest sender.

**Fix.** A border drops first packets only while it has one in every 64 packets, which is the condition for refusals too.

The guessed defect existed as well, as `FloodLimiterTest.PulsedFloodSparesAnotherAddress` shows. A limit now relaxes only after 750 ms without a queue.

**Measured** with three copies on four CPUs: 5 of 6 runs failed before, and 5 of 24 afterward, with 1 or 2 lost exchanges. In the one that was examined, the starved borders had
discarded their expired queues, which is [a documented limit](../../../docs/borders.md#limits).
