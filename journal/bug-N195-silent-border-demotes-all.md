# N195: a silent border demotes all others once most hosts fail (open)

**Found by** an independent tester, a model, as a cost of [N161](bug-N161-rack-partition.md). One of three borders was killed or cut off, and later three of four
hosts were powered off. The other two borders became `partially_connected`.

| BIRD files | Effect |
| --- | --- |
| Current | No reply is lost, but a drain moves nothing, although `border drain --wait` succeeds. |
| Of an earlier release, on all borders | A border that is cut off gets its share of the replies again. |
| Of an earlier release, on the cut-off border alone | It gets all replies. |

**Cause.** A silent member counts with its last reach, however long ago that was.

**Rejected.** Forgetting that reach once a border has reached most hosts during the member's silence. If the member then returns on the larger side of a
partition, the smaller side stays healthy and loses its share, also with the current files.

**Cost.** None while it is open: nothing changed.

**Test.** `test_drain_after_a_border_and_most_hosts_have_failed` is an expected failure.
