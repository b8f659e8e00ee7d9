# W13: a new veth with a deleted one's index inherits its flows

**Found by** an independent tester, a model. A veth that is moved into the host's namespace keeps its index if that is free, so
successive guests got index 3. The second received the first one's replies, and after a pause had no NAT.

**Cause.** The agent identified a device by its index, and the program redirects by index.

**Fix.** Two parts, for the daemon and for the kernel.

| For the daemon | Result |
| --- | --- |
| The device's MAC address | Rejected: scripts and libvirt fix it. |
| The sysfs inode | Rejected: sysfs may show another network namespace. |
| An alternative name | Rejected: it follows the device through namespaces, and shows in every listing. |
| **A random `net.ipv4.conf.NAME.tag`** | Chosen. Linux only stores it, resets it with the device, and lists it in the link dump. |

For the kernel, each guest's device has a neighbor entry, and a pinned tracepoint program sees its removal, which is part of the
deletion. This is the TAP watch of commit 967fd65 (see W16), extended to every device. An entry on a veth is permanent, so a
guest's own link flap keeps it. The removal only suspends the VM; the tag decides whether its flows end. The daemon checks the
same watch before it sends, so a resumed agent delivers nothing from its queue to the successor.

`guest_id` keeps its formula, because a previous release reads it from `guests` after a failed reload. The watch's index and ID
use the padding of `VmPort`, and the watches are a new map, so layout 1 is unchanged.

**Cost.** One more array lookup for each packet, which was not timed, and two netlink requests for each attachment. The tracepoint
programs run at every neighbor change of the machine. Setting the host's end down or changing its MAC address while the agent is
dead stops the VM until the agent returns. Without the tracepoints there is no fast path.

**Tests.** `test_interface_with_a_deleted_ones_index_and_addresses_gets_no_reply` and
`test_flows_survive_changes_that_keep_the_interface` in `tests/cluster/hosts/test_guest_replacement.py`.
