# N148: a restarted agent is ready before it has opened its interfaces

**Found by** the audit's `stopped_agents` schedule, which failed once beside a second suite ([T03](../tests/T03-timing-tests.md)). `/readyz` succeeded 1.6 s before
the agent had its VMs' interfaces, and a connection got no answer.

**Cause.** Readiness ignored the thread that opens the interfaces, which waits for the RTNL lock.

**Fix.** The agent is ready only after a pass over the VMs that it had at a controller's first answer. Later VMs do not count, or each new VM would make
its host unready. A missing interface does not count either.

**Cost.** Readiness comes one pass later.

**Test.** `test_restarted_agent_is_not_ready_before_it_has_opened_its_interfaces`.
