# N73: a leader's wrong wall clock made `lookup` name another tenant

**Found by** an independent tester, a model. One controller's clock was an hour ahead while it led. Later, `lookup --at` gave the port's previous
holder, with `complete: true`.

**Cause.** Each log entry has only its leader's time. The lookup reported a gap where time went back, and the wrong leader's real term lay outside that.

**Fix.** Each controller reads its peers' clocks every 10 s, and keeps each offset while that peer is down. If a majority of the clocks is more than 2 s
away from its own, it uses the median for the log and for drain deadlines (N21), and logs a warning. Recording each follower's own time as well was rejected:
a follower cannot tell a late entry from a wrong clock, and the wrong controller's history would have filled the others' gaps.

**Cost and limits.** One HTTPS request per peer every 10 s. N137 covers the cases without a majority of clocks.

**Tests.** `MajorityClockTest`, `test_leader_with_a_wrong_clock_uses_the_median_of_the_controllers`. The tester's script passes with a clock ahead and one behind.
A first version of the process test restarted leaders until the wrong clock led, and failed once in ten runs, because etcd's election decides that.
