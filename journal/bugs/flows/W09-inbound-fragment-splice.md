# W09: a border joined the fragments of replies to two VMs

**Found by** an independent tester (a model). A server with one connected UDP socket per flow sent two-fragment replies to two VMs of
one address, with 1% fragment loss. 6 to 24 of 40,000 replies carried the other VM's bytes.

**Cause.** Each socket has its own IP identification counter, so two flows use the same value now and then. The second fragment of a
reply whose first was lost waited for 2 s, and completed the next reply with that identification. Nothing verified the result. The agent's
reassembly had the same fault for VMs that share a block.

**Fix.** Borders and agents deliver a reassembled datagram only if it has a valid transport checksum. An incomplete datagram is also
discarded once its source has sent over 64 other fragments in over 100 ms, which makes the checksum's task about 20 times rarer in this workload (calculated).

**Rejected.**
- Linux's distance limit alone. It only lowers the rate. Without the time condition it would also discard whole bursts, because one fragment
  of each datagram is relayed by another border and arrives after the others.
- Delivering datagrams without a UDP checksum after a short wait for a conflicting fragment. A splice then needs two losses, but
  it still happens, and nothing detects it.

**Cost.** A fragmented inbound UDP datagram without a checksum is dropped, as `invalid_fragment`. That affects VXLAN and IPsec NAT traversal if the server
fragments. Each reassembled datagram is summed twice. What remains is the checksum's own strength: one splice in 65,536 of random data passes it.

**Tests.** `ForwarderTest.NeverJoinsTheFragmentsOfTwoDatagrams`, `ForwardingTest.NeverJoinsTheInboundFragmentsOfTwoDatagrams`,
`ForwarderTest.AddsAChecksumToADatagramThatItFragments` and `ReassemblerTest.DiscardsAFragmentOnlyIfItIsBothOldAndDistant` fail without the fix.
The reproducer shows no foreign byte on either path, or without checksums (one run each).
