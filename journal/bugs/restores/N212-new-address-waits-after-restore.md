# N212: after a restore, a new address waits for the longest timeout of any gateway

Since fixed by the [redesign of restores](../../decisions/restores.md).

**Found by** an independent tester, a model. One tenant had a `udp_timeout` of 2 h, in one run only for 0.1 s before the backup. After the restore, another tenant's address, which the
backup lacked, stayed `pending` for the 130 s of the run, and all its connections were refused. By the code that lasts as long as the timeout, and each new leader starts it again.

**Cause.** No address is assigned while any block is still revoked by the restore, and each block waits for the longest timeout that its address has had.

**Not fixed**, and no fix was built. The lost part of the history may have given the new address to any gateway, so the longest known timeout is the only safe bound for UDP and ICMP (P1).
TCP could start after the fence and `reuse_delay`, if the assignment carried the remaining quarantine as a probation. That needs a new field in the log, which every controller must understand.

**Cost.** None, as nothing has changed.

**Test.** `test_other_tenants_timeout_delays_no_new_address_after_a_restore`, an expected failure. It passes if the other gateway has short timeouts.
