# N577: a multicast frame passed OVN's source checks

**Found** by a tester, a model, in the fix of [N471](N471-ovn-address-pair-without-connector.md), before any release. A neighbor without port security, or with an
address pair, sent a VM's address to the MAC address 01:00:5e:01:02:03. The packet took that VM's NAT, and the VM got the replies (P1).

**Cause.** The switch checks the sender, and the router chooses the NAT port. The router's match was wider than the switch's in three ways, of which the test found the last two:

- It accepts multicast frames.
- It ignores some static routes, such as one whose next hop is unreachable, but the switch exempted their prefixes.
- Its load balancer can translate a local destination to one on the internet.

**Fix.** The policy toward a NAT port requires the router's MAC address. Packets to an exempted prefix, and translated ones, stay with OVN, or are dropped without an uplink.
A floating IP's VM is also checked on a router without an uplink, where it takes the NAT.

**Test.** `test_only_a_guests_own_port_reaches_its_nat_port`, which also sends broadcast and unknown unicast frames.
