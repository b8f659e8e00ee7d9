# N149: after an agent's reload, a relay that outlasted its cut lost replies for 2.5 s

**Found by** a model, from a lead on [N145](N145-stale-relay.md). With seven borders, one border's link to a host recovered, the
agent reloaded, and the relaying border lost the host. Two of the seven borders lost replies for 2.2 and 2.5 s, against P4's 2 s, and none without the reload.

**Cause.** The agent redirects the relays that it has requested, and its successor does not know them. The fix of
[N146](N146-stale-relay-with-two-borders.md) covers only the four ranked borders, through which the checks pass. The lead blamed a reload of the
border, but a border has none, and its relays end with its process.

**Fix.** For 3 s after an agent has resumed its flows, its first check for a silent border passes through every other border. Each ends its own relay
through the silent one. Saving the relays was rejected: a crashed agent's checkpoint is older than its last request.

**Cost.** One more datagram per border, for each border that falls silent in those 3 s.

**Test.** `BorderSelectionTest.OnlyAResumedAgentReportsASilentBorderToEveryOther`.
