# N32: a removed border forwarded a fenced lease while agents were ahead

An independent tester, a model, started a removed border with its own disk beside a member with an old disk, and no
controller. The member waited, because agents showed it a newer revision. The removed border forwarded a fenced lease.

**Cause.** Agents probe only the members that they know, and borders did not tell each other what agents had shown them.

**Fix.** Gossip carries the newest revision that an agent has shown the sender. A border that starts from disks or
witnesses waits for that revision as for one that it has seen itself. It still counts as caught up, because a cold start
of the store needs it.

**Cost.** One field per gossip message. Two old disks with no newer node in reach remain outside the assumptions.

**Test.** `BorderStartTest.DisksWaitWhileBehindAnAgentThatProbesOnlyAPeer`.
