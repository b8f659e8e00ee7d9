# N70: a border with a replaced, unpublished entry raised a false `HistoryLost`

**Found by** a model that read the code of 967fd65. It was reproduced here in a unit test, and not on real processes.

**How it showed.** A border applied an entry that was never published, and was unreachable during a cold start. That cold
start adopted an old disk with another entry at the same position. When the border returned, all grants stopped.

**Cause.** `HistoryMonitor` took every `Ancestry::Conflict` for a loss, although a cold start need keep only published entries.

**Fix.** A border's conflict in an earlier epoch is no evidence, like a border beyond a fork point, and the border gets a
snapshot. An agent's conflict, or a border's in the current epoch, is still a loss.

**Cost.** Beyond the failure model, a replaced published entry is detected only once an agent reports it.

**Tests.** `ReplacedEntryTest.UnpublishedEntryOnABorderIsNoHistoryLoss`, which fails without the fix, and
`ReplacedEntryTest.PublishedEntryIsAHistoryLoss`.
