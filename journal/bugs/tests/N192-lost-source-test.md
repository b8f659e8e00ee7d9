# N192: one lost source test delayed holds

**Found by** an independent tester, a model, before the fix of [N120](../holds/N120-unannounced-probe-source.md) was released. With two public addresses, 5% random loss, and a
router that drops a packet whose source is its destination, 4 of 7 blocks were released late.

**Cause.** One lost test rejected the only other address until the next test. The probes meanwhile had their destination as the source, so all were lost, and the agent
took that for a fault.

**Fix.** A test has three packets.

**Rejected.** Rejecting a source only after several tests. Each source in a withdrawn prefix would then lose a probe's repetitions too, and delay holds.

**Cost.** Three times as many test packets and UDP checksum errors.

**Test.** `test_lost_source_tests_behind_a_router_that_drops_equal_addresses`.
