# N471: until the connector has seen it, a new address pair can use a neighbor's NAT port

**Open.** It remains of N546. The ACL against a neighbor's address exists only for ports that need it, and the central process adds it. One for every
port would add a port group and an ACL with dozens of prefixes for each VM, which was not measured. Both VMs must be on one subnet and one chassis. A new static
route for a VM's address through a neighbor has the same window.

**Test.** `test_new_address_pair_cannot_use_a_neighbors_nat_without_the_connector` is expected to fail.
