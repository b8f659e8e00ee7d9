# N17: agents stayed with a follower that could not catch up

**Found by** an independent tester, a model. A follower heard the leader, but had missed an entry and could not reach the
store. Its agents never saw their grants, and refused connections beside a free pool.

**Cause.** As in W24, hearing a leader counted as being current.

**Fix.** A controller that has been behind a peer's watermark for 2 s without progress counts as isolated. It reports the
leader as unreachable, so its agents change controller, and its writes fail at once.

**Cost.** A follower that is stuck for 2 s loses its agents to the other controllers, and refuses writes until it advances.

**Test.** `ReadBarrierTest.FollowerThatCannotCatchUpSendsItsAgentsAway`.
