# N107: a veth in another namespace acts as the VM that has its new index

**Found by** a model, in the development cluster of commit 967fd65. While the agent was paused, a VM's veth moved to another network
namespace and got a neighbor's index there. Its next frame ended the neighbor's flows, whose VM had the same private address.

**Cause.** A tcx link follows its interface, and the program finds the VM by the frame's interface index. Before Linux 6.6, the move
deletes the filter.

**Fix.** Each VM's link has its own dispatcher, which knows the index at the attachment and calls the program only for that. If the
interface keeps its index, the watch of W13 has disabled its VM.

The program cannot ask for the namespace: in tc, `bpf_get_netns_cookie` reads the packet's socket, which a received frame lacks. A second
link with only the check would double the RCU grace periods of each attachment.

If the interface kept its index and the host gave that to another interface while no agent ran, the next agent reused the pinned link, which was on the
moved interface. It now reuses a link only if the interface with that index has the link's program. Until it has replaced the link, a frame of the moved
interface can end the new VM's flows. No reply reaches the moved interface, since a redirection uses the indexes of the packet's own namespace.

**Cost.** An array lookup and a tail call for each frame of a VM, of which older kernels already had the second. Not timed. One more small
program and pin for each VM.

**Tests.** `test_veth_in_another_namespace_does_not_end_the_flows_of_the_vm_with_its_index` and
`test_veth_in_another_namespace_does_not_act_as_the_next_interface_with_its_index` in
`tests/cluster/hosts/test_guest_replacement.py`.
