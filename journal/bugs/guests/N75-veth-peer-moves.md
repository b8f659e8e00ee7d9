# N75: a veth whose guest end moves to another namespace keeps its flows

**Found by** an independent tester, a model. The second guest captured the first one's replies for as long as it was silent or kept the
MAC address.

**Cause.** The guest's identity covered only the host's end.

**Fix.** `Binding::device_id` also covers the ID of the peer's namespace. A `vethN` VM keeps its pin.

That needs a pass. For the time before it, and for a paused agent, a netlink socket receives the link notifications of every namespace. Linux runs
its BPF filter in the thread that moves an interface, before the interface arrives, and the filter disarms the watch of that veth.

**Still open** while the agent is dead, since the socket ends with the process. These were examined:

| Option | Obstacle |
| --- | --- |
| Let a lost carrier remove the watch's neighbor entry, as on a TAP | Linux handles the carrier later, and removes nothing if it has returned, as after `ip link set eth0 netns NAME up`. It would also stop a guest that only sets its link down and up. |
| Read the peer's namespace or the carrier's counter in the program | Needs a GPL-compatible license. |
| The tracepoints `qdisc_destroy` and `qdisc_create`, which a move reaches | They have only kernel addresses, and no request from the host's namespace reveals the peer's. |
| Pass the socket to systemd's descriptor store | Not built. It would cover the 200 ms of a restart. |

**Cost.** The filter does not learn which namespace sent a notification. A guest that moves an interface of its own with both indexes of another
VM's pair pauses that VM until the pass that this starts. Each agent with an interface loads the watch's programs at its start.

**Tests.** `test_flows_end_when_a_veths_peer_moves_to_another_namespace`, `test_restarted_agent_watches_a_veths_peer_through_each_move` and
`test_no_reply_follows_a_veths_peer_while_the_agent_is_stopped`, whose case `dead` is expected to fail, in `tests/cluster/hosts/test_guest_replacement.py`.
