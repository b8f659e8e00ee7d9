# N152: the loss of large replies alone counts as silence

**Found by** a model that read the code. The router dropped the packets over 1,000 bytes toward a border, as a link with a wrong MTU does. The block of a stream of
1,200-byte datagrams was released on time, and after the repair the stream reached another VM.

**Cause.** Address probes have 40 bytes, so they return. The same holds for the path from a border to a host.

**Status.** Open; no fix was tried. Probes would have to be padded to the full size, both through the router and in the tunnel. Earlier borders drop such a probe, so
that needs a feature gate, and each region with a permanently smaller MTU on one link would stop releasing blocks.

**Test.** `test_router_drops_only_large_packets`, expected to fail.
