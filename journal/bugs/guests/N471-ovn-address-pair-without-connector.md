# N471: until the connector had seen it, a new address pair could use a neighbor's NAT port

**Found** as the remainder of N546, before any release. A new static route for a VM's address through a neighbor gave that neighbor the replies.

**Cause.** The central process added an ACL, or withdrew the VM, only after the change.

**Fix.** Rows that exist beforehand let only a VM's own port send its address toward the NAT, and require the VM as a reply's next hop.
[The decision](../../decisions/ovn-connector.md#without-a-running-connector) has them.

**Cost.** One ACL and one policy for each VM, and a port group with an ACL for each switch.

**Tests.** `test_new_address_pair_cannot_use_a_neighbors_nat_without_the_connector` and
`test_new_route_through_a_neighbor_gets_no_reply_without_the_connector`.
