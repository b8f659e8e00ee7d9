# N161: a border in a partitioned rack stayed healthy

**Found by** an independent tester, a model. A controller, a border and one of six hosts were cut off together. The router kept the border, and its share of the
other hosts' replies was lost for 29 s, or without limit if the rack had half of the borders.

**Cause.** A border with few hosts, a controller and no better peer concluded that most hosts were down. Any controller counted, and the better peers were silent.

**Fix.** A silent member counts with the highest reach of its last 3 s, or with all hosts if it was never heard. If the hosts were down before it fell silent, it
reported few as well, and nothing changes. [N154](N154-border-priorities.md) ranks the rack below a drained or isolated border.

| Rejected | Why |
| --- | --- |
| Require a controller with a majority, or a majority of the borders | The rack may have either. |
| Drop the exception | With most hosts down, no border would be healthy, and a drain would move nothing. |

**Cost.** If a border fails, and most hosts fail after it, the other borders report `hosts_unreachable`. They keep the traffic.

**Left.** If each side has half of the hosts and a controller, both stay healthy.

**Tests.** `RoutingStateTest.Rack*`, `BorderThatRestartsInTheRackGetsNoReplies`, and
`test_rack_with_most_controllers_and_one_host_ranks_below_a_drained_border`.
