# N175: `force-cold-start` did nothing when every controller had lost its disk

**Found by** an independent tester, a model. The command got no answer for 60 s, although three running borders had the
whole state.

**Cause.** Only a seed asks for a border's snapshot, and a seed needs a log.

**Fix.** If no reachable controller has a log, the one that takes the command fetches the newest complete state among
the borders, and restores it like a backup. Without such a border it refuses after 3 s. If a log appears meanwhile, the
usual forced cold start runs.

**Rejected.** Seeding from an empty log. It would count toward later cold starts, and a border that failed to answer
would leave an empty cluster.

**Cost.** The command waits 3 s for borders and controllers to connect.

**Tests.** `BorderStateRequestTest` and `test_forced_cold_start_continues_from_a_border_when_every_disk_is_empty`.
