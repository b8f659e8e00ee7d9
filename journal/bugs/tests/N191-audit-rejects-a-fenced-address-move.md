# N191: the audit rejected the move of an address whose blocks were fenced

**Found by** an independent checker, a model. It swapped two gateways' addresses while one host was paused, as the random schedules can. `check_address_moves`
reported a use 3 s early, and `check_lease_ends` a lease that ended before its holds.

**Cause.** Both checks were wrong. The manual lets an address move once its blocks are fenced, and those then stay quarantined with the ID 0. The record showed
that: 4 s of quarantine, and the next gateway in another block. `stopped_agents` has the same fault and passed only because its two stopped hosts are
witnesses, so the fence took 5.5 s. A revocation that came 1.5 s later would have failed it.

**Fix.** A flow in a revoked block keeps the address until its last packet, and any other flow until its hold ends, as before. A lease that continues with the
ID 0 ends when that quarantine does, so its length is now checked. `check_block_reuse` is unchanged.

The first version also accepted a move before the fence, as a second checker showed. The quarantine must now be seen within 2 s of the move.

**Limit.** `check_block_reuse` misses an early reuse between gateways of different block sizes. No schedule moves an address between such gateways.

**Cost.** None in the product. The audit accepts an earlier move of an address with revoked blocks.

**Tests.** Four planted violations and one permitted move in `test_checks.py`. The two failed records passed the first version, and were not kept.
