# N362, N450-N452: blocknat-vhost lacked checks of the kernel programs (fixed)

**Found by** an independent tester (N362) and by reading the shared code (the others), before any release.

| ID | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| N362 | A guest whose TAP was deleted or moved received the replies of another tenant's device with the same interface index (P1). | A port and a guest were matched by that index alone. | At each new version of a port, a thread confirms that the TAP still has its index and name. `TUNGETIFF` would wait for the RTNL lock, so it uses `poll` and `SIOCGIFNAME`. |
| N450 | A new UDP flow could take a tuple with another guest's long hold (S10). | `FlowListener::check_long_hold` returns false by default. | The threads avoid every tuple that the filter matches. |
| N451 | Without an agent, a flow passed replies after its idle timeout. | The check was compiled only for BPF. | `TableView::checks_idle_timeout`. |
| N452 | With `--socket-port`, AF_XDP returned untranslated replies to the socket of the other overlay. | No program assigns a socket on loopback. | `LocalDelivery` rewrites the port. |

**Lesson.** Each `#ifdef __bpf__` in `src/agent/flow` assumed that user space is the agent.

**Remaining.** A device that replaces a moved TAP with both its name and its index counts as that TAP. The guest of a
deleted TAP has no network until it reconnects.

**Tests.** `test_guest_gets_no_reply_of_another_device_with_the_index_of_its_tap`, `OpensNoFlowOnATupleThatMayHaveALongHold`,
`DeliversNoReplyAfterTheIdleTimeout`, `test_reply_without_a_flow_reaches_an_agent_that_shares_the_tunnel_port`.
