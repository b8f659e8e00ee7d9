# W12: a `tap:` VM's replies reach the next guest

**Found by** an independent tester, a model. After the agent's TAP moved to another bridge, or its guest's port was replaced, the
bridge flooded the old guest's replies to the new one.

**Cause.** The guest's identity was the TAP's index alone, and the TAP outlasts its guests.

**Fix.** `Binding::device_id` also covers the bridge, the guest's port, and the process on that port if it is a TAP. The watch of
W13 is on that port, so its deletion stops the replies also while the agent is paused. The TAP itself stays open: a second
open would fail, so the agent discards its queue and the learned MAC address instead.

That alone failed under load. A guest could connect between the TAP's joining its bridge and the next pass, which then reset the
connection; and a resumed agent delivered its queue before that pass. The packet thread therefore checks the link notifications before
each batch of such a TAP, and passes nothing while the bridge differs from the binding. Another thread reads them: the first version
made netlink calls on the packet thread, which an existing test rightly forbids.

**The fast path of a paused agent.** Linux removes no neighbor entry when a device changes its master, so the program's replies still
followed the TAP. A bridge does delete the forwarding entries of a port that leaves, and the tracepoint `fdb_delete` has the bridge's
kernel address. The agent puts a static entry on both ports, and a pinned program disarms the watch at any deletion on that bridge. The
program learns the address when the agent's own thread deletes an entry. It ignores kernel workers, so aging stops no reply.

A port that joins deletes nothing, and could get replies by flooding or by using the guest's MAC address. The guest's own entry is
therefore static and sticky.

Rejected: sending replies to the guest's port itself would skip the bridge's rules. Watching one entry instead of the whole bridge needs
that entry's address, which no tracepoint reports before its deletion.

**Before the entry is static.** That takes a pass after the guest's first frame, and up to 1 s after a change of its MAC address. Its packets now wait
for that pass, and the fast path stays off (`test_guest_of_the_agents_tap_has_no_flow_before_its_bridge_entry_is_static`).

**Cannot be told apart.** Behind a switch other than a Linux bridge, Linux shows the agent neither the ports nor their changes. A guest with another MAC
address ends the flows at its first frame; a silent one, or one with the same address, leaves no trace on the agent's TAP.
`test_clone_behind_a_switch_gets_no_reply_of_a_labeled_guest` is expected to fail.

**Cost.** Replacing the port ends the flows, even if the guest is the same. One `epoll_wait` for each batch in user space, not timed.
After an operator has deleted an entry of that bridge, replies stop until the agent's next pass.

**Tests.** `test_flows_end_when_the_agents_tap_changes_its_bridge`, `test_next_port_on_the_bridge_of_the_agents_tap_gets_no_reply`
and the four tests with `paused_agent` in `tests/cluster/hosts/test_guest_replacement.py`.

## Can a default close the remainder?

Behind a switch, replies can be flooded for 0.8 s, and a successor with the same addresses can inherit the flows. Both follow from one fact: the frames
and events on the agent's device are the same whether the guest has stayed or such a successor has replaced it.

| Default | Result |
| --- | --- |
| A shorter presence deadline | It narrows the window and never closes it, since a guest can leave just after its answer. A guest that is descheduled for that long loses replies. |
| An answer before each reply | The same race, between the answer and the reply. |
| End the flows of a VM without a `guest_id` whenever an agent starts | It closes only the case of an absent agent, and ends those VMs' connections at every upgrade. |
| Refuse every guest behind a switch | It closes both, and removes Open vSwitch, which 0.2.0 supports. |

None was adopted. Only the switch can close the first case, by not flooding, and only the orchestrator the second, by a new `guest_id`.
