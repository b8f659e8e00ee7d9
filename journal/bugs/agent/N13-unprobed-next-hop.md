# N13: a new next hop carries direct packets before its first probe

**Found by** an independent tester (a model). When a next hop that drops the packets joined the default route, half of
32 flows lost 1.5 s of datagrams.

**Cause.** `FabricRoutes` publishes the next hops at once, and the addresses stay accepted.

**Fix.** The programs get a new next hop only after the agent has discarded its probe results, so each address needs a
probe that has returned through that next hop too. The next hops in a predecessor's map count as known.

**Cost.** A new next hop, or a new MAC address of one, sends the host's packets through the tunnel until the next probe,
about 1 s.

**Test.** `test_direct_egress_avoids_a_new_next_hop_that_drops_packets`.
