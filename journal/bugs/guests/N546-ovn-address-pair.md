# N546: an allowed address pair used a neighbor's NAT port

**Found by** an independent tester (a model), before any release. A suspended VM got out that way, and the neighbor got the replies.

**Cause.** A router policy sees the source address, but neither the port nor, after routing, its MAC address.

**Fix.** A port whose port security covers a served address gets an ACL that drops the subnet's other sources toward the internet. N471 covers the time until the connector has seen the pair.

**Test.** `test_port_that_may_use_a_neighbors_address_cannot_use_its_nat`.
