# N109: requests in an IFB open a flow after their guest has closed its TAP

**Found by** an independent tester, a model. A process that opened the TAP 10 s later read that flow's replies.

**Cause.** Only a close ends the flows, and the agent accepted frames from a closed TAP.

**Fix.** While the last pass has found the TAP closed, the fast path takes nothing and the agent reads no packet. A packet causes a pass,
and is discarded if the TAP is still closed. Linux announces an open up to 1 s late, so the notifications cannot decide that. Ending the flows at the
open would reset the next guest's first connection.

A backlog that outlasted the next open counted as the new process's, and its frames have no mark that tells. As in N106, the agent therefore detaches a
VM whose persistent TAP has a tc filter while any IFB has a qdisc that can delay packets. It does not follow the filters' actions, so an unrelated IFB
counts too.

**Cost.** A process's first packet can wait for one pass. If it opens the TAP while the agent is dead, it has no NAT until an agent runs,
even if it is pinned.

**Tests.** `test_requests_in_an_ifb_open_no_flow_after_their_tap_is_closed` and `test_requests_in_an_ifb_open_no_flow_for_the_next_process` in `tests/cluster/hosts/test_guest_replacement.py`.
