# W11: behind a small path MTU, the server read spliced UDP datagrams

**Found by** an independent tester (a model). With a path MTU of 1,280, 1% fragment loss and no UDP checksum, the server read 14 to 18 of
4,062 datagrams that were made of two.

**Cause.** The agent added a checksum and asked for more identifications only for datagrams above its own MTU. A router fragments smaller ones too,
and the kernel program never added a checksum.

**Fix.** Every datagram that gets an identification also gets a checksum, on both paths, and one that the VM has fragmented
counts toward its demand for identifications (see N39). Leaving such datagrams to the daemon was rejected, because it would
lose a guest's whole tunnel while the daemon is down.

**Cost.** The kernel program copies and sums each datagram over 576 bytes that has neither DF nor a checksum.

**Tests.** `ForwardingTest.AddsAChecksumToEveryDatagramThatARouterMayFragment` and
`ChecksumOffloadTest.KernelAddsAChecksumToADatagramThatARouterMayFragment` fail without the fix. The reproducer shows no spliced datagram on either path.
