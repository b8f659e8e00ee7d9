# N547: a container with `CAP_NET_RAW` sent past its gateway's rules

**Found by** an independent tester, a model: the host forwarded and masqueraded a suspended container's frame to the bridge's MAC address.

**Cause.** Only the container's own routes led its packets to the NAT, and a packet socket ignores them.

**Fix.** ADD attaches a tcx program to the host's end of the veth. It passes a frame to the NAT's MAC address, and otherwise only the
IPv4 destinations that those routes do not send to the NAT. It sees them before any DNAT. DEL detaches it. GC leaves it with the routes,
since that container may still run, and it ends with the device. The rejected options were reasoned about, and not built:

| Option | Drawback |
| --- | --- |
| A routing rule or a `FORWARD` rule | On a bridge, it cannot tell one container from another. After DNAT, it drops the packets to a service's public endpoint. |
| An nftables chain or a tc filter on the veth | It takes the container off the `direct` path. A qdisc also conflicts with the plugin `bandwidth`. |
| A filter in the container's namespace | `CAP_NET_ADMIN` removes it, and `PACKET_QDISC_BYPASS` skips tc. |

**Cost.** In one run of `bench.cni.latency` on a busy machine, the medians were 73 ms for ADD and 100 ms for DEL, and 1.3 s and 3.6 s with 100 at once.
DEL is 3 to 8 times slower than in the [earlier runs](../../decisions/cni-plugin.md#time), probably because a detachment waits for an RCU grace period under the routing lock.

**Open** before Linux 6.6, which has no tcx. ADD then prints a warning, and the manual has a rule. No test runs on such a kernel.

**Test.** `test_raw_frames_bypass_the_nat_only_after_del`.
