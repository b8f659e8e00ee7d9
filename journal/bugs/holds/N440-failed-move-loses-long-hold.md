# N440: a failed move lost the long hold of a stream on an alias

**Found by** an independent tester, a model. After an announced switch only the destination translates, but the block is still the source's. If the move then failed, the
log refused the destination's long holds, or the block had its next lease before they came, or the destination was dead.

**Fix.** Both hosts see each packet on an alias, so either may fail.

| Lost host | Who reports the hold | What waits for it |
| --- | --- | --- |
| The destination | The source, which applies the rules of a stream to the packets that it relays | The release of the block (S6) |
| The source, or neither | The destination | The end of the quarantine, and a reissue. The failed move stays in the log until then, which also entitles the destination. |

| Rejected | Why |
| --- | --- |
| Accepting late holds, and pushing them to the next holder | It may already have a flow on the tuple. A compromised agent could reserve any VM's ports. |
| Holding every relayed tuple after a failure | A VM without a `guest_id` could lose its DNS for a day in a full pool. |

**Tests.** `FailedMigrationTest`, `FailedMoveTest`, `test_log_gets_the_long_hold_of_a_stream_that_began_after_the_switch`, the simulation's mutations
`relayed_stream` and `failed_move_wait`, and two weakened rules of `migration.pml`.
