# W26: after a forced cold start, `lookup` named the wrong tenant

**Found by** an independent tester, a model. The surviving controller had missed an address's move. Its history extended the
last state that it knew over the lost interval, and called the answer complete.

**Cause.** The forced epoch's first entry is a successor of the old log's last one, so the recorder saw no gap. It also ended
every lease at that entry, although the old holders send until the fence.

**Fix.** An entry with a `RevokeAll` starts a new segment, which leaves a gap from the previous entry. Each port stays in a
gap until its block is fenced.

**Cost.** The time between the last entry and a forced start is a gap even if nothing was lost: no controller can know that.

**Limit.** A segment that an earlier release wrote across a forced start still shows no gap before it.

**Test.** `HistoryTest.ForcedEpochLeavesAGapFromTheLastEntryUntilItsFence`.
