# N351: a VM lost its packets for up to 5 s, and other programs got truncated notifications

**Found by** the audit, and by one run of the upgrade test in which a VM lost 64 of 67 DNS queries. A tester, a model, found the causes.

**Why the agent was not notified.** The socket filters of `ChangeListener` accepted 16 bytes of a notification. `netlink_broadcast` passes its original
buffer to the first listener that takes it, and `sk_filter` trims that in place. Every later listener on the host therefore got 16 bytes: the agent's
filter after the guard's had disarmed the watch, and also any other program. The filters now accept the whole buffer.

**The trigger.** The loss in the upgrade test began 15 s after the cluster's start. A bridge announces a port's state after its forward delay, also without
STP. In a development cluster, the underlay's port `launcher` has the index 2, as has each guest's `eth0`. The index of its peer grows with each
cluster of one test run, and so matched that of a VM's interface. `watch_veth_peers` now ignores a bridge's own notifications, which always follow the
general one with `IFLA_MASTER`.

**What remains.** A filter cannot see a notification's namespace. A veth with the same pair of indexes that joins a bridge still disarms the watch, until
the pass that it now requests.

**Tests.** `tests/cluster/hosts/test_link_notifications.py`. Both tests fail without the fix, on both packet paths.
