# N86: `diagnose` gave advice that no longer held

**Found by** a model that compared the code with [the abandoned tree](../../reviews/abandoned-tree.md).

It blamed closed connections for refusals and advised a lower `reuse_delay`. A VM reuses its own ports at once, so that frees no port, and it weakens P1. It also
gave a probation's length as `reuse_delay`, and said that no packet leaves without the agent.

**Cause.** The texts were those of 0.1.0. **Fix.** The finding `held_ports` is gone, and the texts describe the current rules. No cost.

**Test.** `test_port_limit_is_explained`, which had required the false finding. It now also shows that the VM can open all of its connections again.
