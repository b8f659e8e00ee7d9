# N133: replies follow a `tap:` interface that was its bridge's only port

**Found by** an independent tester, a model, in the fix of W12. The guest was a macvlan on the bridge itself. While the agent was
paused, the TAP moved to another bridge, whose guest then got the fast path's replies.

**Cause.** The agent watched the bridge only if it had a second port.

**Fix.** It watches every bridge of its TAPs. The program keeps one watch for each bridge, so the TAP's own watch must register again
after a guest's port has come and gone.

A TAP without a master that joins a bridge deletes no forwarding entry, so no watch can notice that. It takes the `user_space` path, which checks the
TAP's master before each batch.

**Cost.** Such a bridge gets the static entry too. A `tap:` interface without a master has no fast path.

**Tests.** `test_no_reply_follows_a_tap_that_was_the_only_port_of_its_bridge` and `test_no_reply_follows_a_tap_without_a_bridge_that_joins_one` in `tests/cluster/hosts/test_guest_replacement.py`.
