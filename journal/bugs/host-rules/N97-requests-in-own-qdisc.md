# N97: a previous guest's queued requests open flows for the next guest

**Found by** an independent tester, a model. With a `tbf` on a `tap:` interface, requests left the qdisc after their guest was gone. They
opened a flow, whose replies the bridge flooded to the next guest.

**Cause.** At a change of the guest, the agent emptied the TAP's queue, but not the qdisc before it.

**Fix.** It first sets the TAP down and up if that has a configured qdisc. Changing `txqueuelen` resets no qdisc on Linux 7.3.

**Cost.** With STP, that port then waits for its forward delays.

**Test.** `test_requests_in_the_qdisc_of_the_agents_tap_end_with_their_guest` in `tests/cluster/hosts/test_guest_replacement.py`.
