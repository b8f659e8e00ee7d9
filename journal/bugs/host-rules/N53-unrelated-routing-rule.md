# N53: an unrelated routing rule made a border's crash lose packets

**Found by** a tester, a model, in the fix of O22. Commit 3ece287 does not have it. With a source rule for a management
address, an outbound datagram was lost after the daemon was killed.

**Cause.** Any rule with a selector hands all outbound packets to the kernel's routing, even if it can match none of
them. They then needed the daemon's TUN device, which extended N36 to every destination.

**Fix.** That of N36: the device persists. Such a rule still costs the kernel's routing for every outbound packet.

**Test.** `test_crash_loses_no_packet_that_a_routing_rule_does_not_select`.
