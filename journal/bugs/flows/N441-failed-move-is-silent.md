# N441: a failed move told neither the operator nor the servers

**Found by** an independent tester, a model, with TCP blocked between the agents.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `--wait` succeeded | A move left the log in the same way, whether it had failed or not. | The log keeps the reason until the VM's next attachment or announcement. |
| `announce-migration --wait` succeeded | It waited only for both configurations. | It waits for the first slice, and an announcement fails if that does not come in half of `host_timeout`. |
| A running source sent no resets | It removed the VM before it ended the move, so its leases still counted as relayed. | It ends the move first. |
| Its resets would have been outdated after a switch | Its table stops at the seal. | It keeps the sequence numbers that it relays. |
| A dead source's servers got none | N364 | The borders answer after a quorum read. |

A server that never sends while the block is revoked still gets no reset. Only the dead host knew its tuple, unless the move was announced. Letting the destination send on
another host's revoked lease was rejected: it would weaken S5 for that one case.

**Tests.** `test_move_without_tcp_between_the_agents_is_reported_and_resets_both_ends`, `test_flows_end_with_resets_if_the_source_is_lost_before_its_seal`, `FailedMigrationTest`.
