# N650: OVN's own flows precede the connector's ACLs (partly open)

**Found** by a tester, a model, after the fix of [N577](N577-ovn-multicast-frames.md), before any release. A neighbor without port security sent another VM's address through
that VM's NAT, in three ways.

| Exception of OVN 23.03 | Fix |
| --- | --- |
| `to-lport`: UDP from port 53, on a switch with DNS records | The source checks are now in the `apply-after-lb` stage. |
| `to-lport`: the service monitor's MAC address | The same. |
| Every stage: what conntrack takes for a reply. The neighbor first sends the reverse packet, from the server's address. | An `allow-stateless` ACL keeps the packets of a port's guard out of conntrack. |

**Open.** That ACL exists only once the central process has seen the port's security. These options were rejected without a run:

- One such ACL for the switch would also untrack the VM's own packets, which breaks its security group. A match cannot negate `inport`.
- Untracking the reverse packet leaves a second port, which can send it to the neighbor.
- QoS rules have no exceptions and could mark foreign packets for a router policy. In 23.03 their only mark is the DSCP, which the VM's own rule would overwrite too.
  The `mark` action of later versions would do.

**Tests.** `test_ovns_own_exceptions_for_dns_and_monitors_do_not_reach_a_nat_port` and `test_tracked_reply_of_a_neighbor_does_not_reach_a_nat_port`, whose variant
`_without_the_connector` is expected to fail.
