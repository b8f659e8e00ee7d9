# N577: a multicast frame passes OVN's source checks (open)

A tester, a model, found this in the fix of [N471](N471-ovn-address-pair-without-connector.md), with every process running. It has no test in the repository.

**Steps.**

1. Put `owner` (10.0.0.5) and `neighbor` (10.0.0.6) on one switch and chassis. Open a UDP flow from `owner`, and suspend `neighbor`.
2. Add 10.0.0.5 to `neighbor`'s port security. A pair of 0.0.0.0/0, or no port security, has the same effect.
3. From `neighbor`, send a request of that flow from 10.0.0.5 to the MAC address 01:00:5e:01:02:03.

The server gets it from `owner`'s public endpoint. Without a security group, `owner` gets the replies (P1). `neighbor` gets none. Unicast and broadcast
frames, and pairs on another chassis or subnet, were dropped.

**Cause.** `is_egress` in `topology.py` matches only the router's MAC addresses, but the router accepts multicast frames too.

**Tried by hand.** A `to-lport` ACL that drops `outport == ROUTER_PORT && eth.mcast && ip4.dst == DESTINATIONS` stopped it, and egress continued.
