# H15: changes of path lose packets

**Found by** an independent tester (a model). There are three cases.

**Cause.** Without `CAP_SYS_ADMIN`, the agent cannot read the name of its own program, and takes it for a foreign one.
A new MTU replaces the gateway port, which then waits for STP. For a VM without a bridge, the `fwd` rule diverts frames
for a whole pass before anything reads the gateway port.

**Fix.** The agent recognizes its program by the ID in its pinned link. It changes a gateway port's MTU in place.
Neither has a cost.

A VM without a bridge now takes its new gateway port in the pass that creates it, so the fast path forwards until the port
has a reader. It used to spend that pass on `user_space`, whose socket the rule starved. On the way back, the agent opens
the socket, then deletes only the rule for requests, and deletes the port once the packet thread has left it. That costs one
more run of `nft`. With 20 VMs, a change and its reversal lost 0.92 s of each VM's packets before, and none after (one run
each).

**Not covered.** Requests in user space are lost between the new rule and the opening of the port's socket, in the same pass.

**Tests.** `tests/cluster/hosts/test_path_changes.py`.
