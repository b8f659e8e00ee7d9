# N176: a reload hung the agent while the flow log's disk was stalled

**Found by** an independent tester, a model. The packet thread waited for the whole stall, the host was revoked, and a tenant without `flow_log` lost its flows.

**Cause.** The handover joined the log's writer. `execve` would also wait for a thread that is blocked on a disk.

**Fix.** The reload first asks the writer to pause after its next batch, while packets still flow, and is cancelled after 6 s. Events that follow the pause pass to the successor.
Joining the writer after a successful batch was rejected: an idle log shows no stall until its next event.

**Cost.** A reload starts up to 100 ms later. A reload to an earlier release loses the events after the pause, normally those of 10 ms, without a `gap`.

**Tests.** `test_reload_is_cancelled_while_the_flow_log_is_stalled`, and two tests of `FlowLogTest`.
