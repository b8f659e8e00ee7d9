# Applying the host's own rules

**Problem.** A bridge rule that dropped all IP from a VM counted nothing, and a 100 Mbit/s tbf passed
9 Gbit/s. tcx runs before tc filters, netdev chains and the bridge; the bridge port's socket runs earlier
still; and `bpf_redirect_peer` skips the veth's egress.

| Option | Result |
| --- | --- |
| Attach as the last tc filter | libvirt's policer ends classification with "ok", and netfilter comes later anyway. |
| Attach to the bridge device | Frames pass `input`, but security groups and nwfilter's iptables rules are in `forward`. |
| A macvlan on the VM's interface | Takes the rx_handler, so the interface can no longer join a bridge, and hands the frames to the host's IP stack. |
| User space whenever there is a rule | Twice the round trip, a third of the throughput, and no help on a bridge port. |
| **A veth pair per VM behind the rules** | Chosen. To the NAT it is an ordinary interface, so neither packet path knows about policy. A TAP would lose its carrier with the agent. |

These were argued from the kernel's source; only the last was built. Its cost is in `docs/host-policy.md`.

## Keeping P1 on a shared bridge

A gateway port cannot tell which port sent a frame, and the bridge picks a reply's port by a MAC address that
a neighbor can forge. nftables rules pair the two ports. `nft flush ruleset` would remove them and leave the
port open; tables with the `owner` flag survive that, but not their process before Linux 6.9. So the rules are
also needed for any forwarding: the port is locked to a transit address that only they write. The address
contains the port's index, because two tenants on one bridge can both have 10.0.0.5.

`nft -f` was preferred to hand-built netlink expressions for readability. A change of path takes about 30 ms.

## Surprises

- A frame that a tc program redirects skips netdev *egress* chains (`nf_skip_egress`), so transmitting on the
  interface was not enough for those. The test of that rule failed; they now select a gateway port.
- From the source: a frame that returns from an IFB skips the ingress chains, and so our `fwd` rule. Without a
  bridge, that case uses the packet socket.
- On Debian's 6.1 under QEMU, `tc qdisc del ... ingress` cannot delete a `clsact`, so libvirt could never add a
  limit to an attached guest. A TAP now gets an `ingress` qdisc. The policer and VLAN tests ran only there,
  because the development kernel has neither.
- Polling every 2 s for what has no notification cost 0.09% of a core with 20 VMs, as much as the rest of the
  idle agent. It is 5 s now.

## The packet thread

All of this needs netlink, which moved to its own thread. `bench.agent.attachments --only churn`, alternating,
with 400 VMs a minute attached and detached, on two cores of a machine with a load average of 40:

| Neighbor's delay, ms | 0.1.0 | With the thread |
| --- | --- | --- |
| Echo, 99th percentile | 7.6, 10.3, 8.2 | 3.2, 3.3, 3.0 |
| Echo, maximum | 38, 194, 45 | 8.0, 7.8, 6.4 |
| New connection, maximum | 30, 188, 45 | 8, 8, 8 |

The reported 650 ms did not recur. The right column still had 0.1.0's flow table. With the new one, at a load
average of 55 to 70 and not alternated, the echo maximum was 21, 25 and 13 ms, and a new connection's 8, 9 and 6 ms.

## Uncounted drops

A flood of UDP GSO frames lost 284,637 of 294,945 on 0.1.0, and no drop counter moved: they overflowed the VM's
packet socket. With `SO_MEMINFO`, 322,491 were lost, and 299,621 were counted there and 22,955 on the border.
