# N198: the kernel program had no standby border beside the only healthy one

**Found by** an independent checker, a model, while it checked why [a test](../tests/T01-second-review.md) no longer sent requests. It drained one of two borders, or two of three,
paused the agent and powered off the remaining border. Every request was lost while the agent was paused, although a drained border forwarded. Without the drain, the flows moved.

**Cause.** All four routes of the kernel program came from the borders of the best health. If that was one border, a notice about it changed nothing.

**Fix.** The two standby routes then go to the borders that the agent itself would select after the notice: drained ones, or else lagging ones.

**Cost.** After a notice about the only healthy border, a drained one gets the host's packets a moment before the agent would have moved them.

**Limit.** A border that was down when the agent stopped is no standby.

**Tests.** `KernelProgramHasStandbyBordersBesideTheOnlyHealthyOne`, and `test_flows_of_a_paused_agent_move_from_the_only_healthy_border_to_a_drained_one`, which fails without
the fix and passed 30 runs of 30 with it.
