# N351: a VM lost its packets for up to 5 s, and other programs got truncated notifications

**Found by** the audit, and by one run of the upgrade test in which a VM lost 64 of 67 DNS queries. A tester, a model, found the causes.

**Why the agent was not notified.** The socket filters of `ChangeListener` accepted 16 bytes of a notification. `netlink_broadcast` passes its original
buffer to the first listener that takes it, and `sk_filter` trims that in place. Every later listener on the host therefore got 16 bytes: the agent's
filter after the guard's had disarmed the watch, and also any other program. The filters now accept the whole buffer.

**The trigger.** The loss in the upgrade test began 15 s after the cluster's start. A bridge announces a port's state after its forward delay, also without
STP. In a development cluster, the underlay's port `launcher` has the index 2, as has each guest's `eth0`. The index of its peer grows with each
cluster of one test run, and so matched that of a VM's interface. `watch_veth_peers` now ignores a bridge's own notifications, which always follow the
general one with `IFLA_MASTER`.

**Other namespaces.** A filter cannot see a notification's namespace, because Linux records that after the filter has run. The notification does have
`IFLA_LINK_NETNSID`, the ID that the veth's other namespace has in its own, and that ID never changes. The watch now requires the host's. A container's own
veths lack the attribute, and those of its nested containers have another value, since the host's namespace is the first that a container learns of.
The peer's MAC address would be a better key, but one command can change it and join a bridge, which the filter would then miss.

**What remains.** A container with `CAP_NET_ADMIN` can choose all three numbers. That disarms another VM's watch until the pass that it requests.

**Tests.** `tests/cluster/hosts/test_link_notifications.py`. Each test fails without its fix.
`test_veth_with_the_same_indexes_and_namespace_id_stops_no_reply` expects the remaining failure.
