# N08: after `bridge fdb flush`, a VM's requests are flooded to its neighbors

**Found by** an independent tester, a model. Another tenant's VM on the bridge received them for 4.7 s.

**Cause.** Only forwarding entries prevented the flooding, and the agent restored them at its 5 s poll.

**Fix.** The gateway port's rules drop a request on its way to any other port, which needs no agent. The deletion of a local or
static entry also starts a pass at once.

**Not covered.** A bridged VM without a gateway port and without the fast path has only the entry. Its requests are flooded until
that pass, or while the agent is dead.

**Cost.** One more set lookup for each frame that a bridge with gateway ports forwards, which was not timed.

**Test.** `test_flush_of_a_bridges_entries_floods_no_request` in `tests/cluster/hosts/test_host_policy.py`.
