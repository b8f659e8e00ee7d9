# N368: vhost-user threads skipped the search for an unused TCP port (fixed)

**Symptom.** From 192 live flows in a crowded pool, two connections of a VM could share a port while others were free. Behind a load balancer that
keeps client addresses they collide, and only the agent resolves that.

**Cause.** The exception for paths that outlive the agent tested `__bpf__`, and the threads compile the same code for user space.

**Fix.** It tests `may_lack_agent`, as the idle timeout does. No other `__bpf__` condition selects a rule.

**Test.** `VhostForwarderTest.GivesEachConnectionItsOwnPortInACrowdedPool`.
