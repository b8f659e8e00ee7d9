# W28: a table move never ends

**Found by** two independent testers, both models. After a burst during a resize, every new connection of the VM was refused as
`flow_table_full` for as long as the burst's flows lived.

**Cause.** A VM has two tables, so nothing can grow until the move has ended, and no flow opens above 7 records per bucket until then.

- A shrink chose its size before the burst, so the flows did not fit.
- In a growth, both buckets of one old flow were full, which happens by chance among a million flows.

**Fix.**

- A shrink is reversed above 6 records per bucket: the large table becomes current again, and the flows move back. An agent that
  inherits a move first completes one round, because a killed agent's copy of a flow would otherwise replace the original.
- If both buckets of a flow are full, one of their 32 flows moves to its own second bucket. Only that direction is safe, because
  every search then reaches the old record before the new one.
- The mover now removes the old private index entry, since the old table may be used again, and erases its own copy after a failed attempt.
  It no longer takes a flow for the copy of a record that a late opener has claimed in the old table.

Rejected on paper: a second check of the size before the switch leaves a burst during the move; choosing the emptier bucket makes the
failure rarer, but does not repair a table that is already stuck.

**Cost.** One more compare-and-swap per moved flow. An agent that is killed within a move to the second bucket leaves a second record
of that flow, for the same socket, which ends at its idle timeout.

**Tests.** `TableMoveTest`.
