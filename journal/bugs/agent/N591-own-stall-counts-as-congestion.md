# N591: an agent took its own stall for congested borders

**Found by** reading the code for the audit's thinnest margin, the loss while a border cannot reach a host. No run had failed for it.

**Cause.** An agent that did not run for over 150 ms just after probing its two borders read both replies late, and assumed congestion. For 5 s it then failed over four
times more slowly and requested no relay, so a partition from one border could lose replies for longer than the 2 s of P4.

**Fix.** The last stall counts toward no round trip. Only the last one is subtracted, so an agent that is stalled repeatedly and falls behind still slows its probes.

**Limit.** Two borders that stall within 5 s of each other still count as congested ([N593](N593-two-stalled-borders-suspend-relays.md)).

**Tests.** `OwnStallWithUnreadProbeRepliesIsNoCongestion` fails without the fix. `RepliesThatAreLaterThanAnOwnStallExplainsAreCongestion` checks the other side.
