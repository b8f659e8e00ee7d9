# N137: with one controller down, a wrong clock was not outvoted

**Found by** an independent tester, a model. One controller was down, and another restarted with a clock an hour ahead and led.
Later, `lookup --at` named another tenant, with `complete: true`, as in N73. Drain deadlines (N21) and tokens use the same clock.

**Cause.** The peers' offsets do not survive a restart, and one of two clocks cannot be outvoted. A lone controller had no second clock.
The history recorder also dated a segment, and the API a relative time, with the local clock.

**Fix.** A controller tells its peers the time that a majority confirms, and one without a majority of its own adopts it. If there is none,
the time has an uncertainty that covers the other clocks: the peers', or without any the median of the borders'. The log records it, a lookup
reports a gap wherever such an entry may belong, and a drain ends only when every clock has passed its deadline. The recorder and the API use that time.

**Wrong guess.** That an entry without uncertainty bounds the gap. A lone controller's first entries precede any border's report, so they are
marked as not compared. Passing an adopted time on was rejected: two controllers would add each other's polling error without end.

**Cost and limits.** While clocks differ without a majority, a drain ends late by up to twice their difference. A lone controller ends no drain by its deadline
until a border has reported, and trusts an error of up to 10 s, or one that most borders share.

**Tests.** `MajorityClockTest`, `DrainDeadlineTest`, `HistoryTest.ReportsAGapWhereAContradictedClockMayHaveMisplacedAGrant`,
`test_wrong_clock_is_outvoted_while_a_controller_is_down`, `test_lone_controller_with_a_wrong_clock_keeps_a_drain_and_reports_a_gap`.
