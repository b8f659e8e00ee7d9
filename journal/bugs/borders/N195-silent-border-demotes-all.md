# N195: a silent border demotes all others once most hosts fail (open with earlier BIRD files)

**Found by** an independent tester, a model, as a cost of [N161](N161-rack-partition.md). One of three borders was killed or cut off, and later three of four
hosts were powered off. The other two borders became `partially_connected`. A drain then moved nothing, although `border drain --wait` succeeded.

**Cause.** A silent member counts with its last reach, however long ago that was. A drain lowered a border only to `prefer_others`, which is above that
priority. `--wait` checked only that the border had applied the drain.

**Fix.** A drained, `partially_connected` border asks for `disconnected` while it hears an undrained peer of its priority, unless only the drained one reaches
hosts. That peer outranks the borders that really are disconnected, so [N154](N154-border-priorities.md) holds.

`--wait` now needs another border that is `healthy` or has a higher priority. That also ends its false success when all others are down, lagging or lossy. A border
whose BIRD lacks a BFD session reports no priority, so only a `healthy` peer ends the wait.

| Rejected | Why |
| --- | --- |
| Forget a member's reach once a border has reached most hosts during its silence | If the member then returns on the larger side of a partition, the smaller side stays healthy and loses its share. |
| Do that only with earlier BIRD files | Not built: every border would have to know each peer's files, for a state that ends with their upgrade. |
| Always lower a drained border by one priority | As the last connected border, it would share the replies with disconnected ones. |

**Still open**, until the BIRD files are upgraded:

| Files of an earlier release | Effect |
| --- | --- |
| On all borders | A border that is cut off gets its share of the replies again. A drain moves nothing, and `--wait` times out. |
| On the cut-off border alone | It gets all replies. |

**Cost.** One field each in gossip and in the border's health. If the undrained peer fails, the drained border shares the replies with disconnected ones for 500 ms.
The borders still report `hosts_unreachable`.

**Tests.** `DrainAfterHostOutageTest.*`, `DrainRolloutTest.*`, `test_drain_after_a_border_and_most_hosts_have_failed` and
`test_drain_times_out_if_the_router_keeps_the_border`. `test_disconnected_border_with_two_priorities_gets_no_replies_after_most_hosts_have_failed` is an expected failure.
