# N152: the loss of large replies alone counted as silence

**Found by** a model that read the code. The router dropped the packets over 1,000 bytes toward a border, as a link with a wrong MTU does. The block of a stream of
1,200-byte datagrams was released on time, and after the repair the stream reached another VM.

**Cause.** Address probes had 40 bytes, so they returned. The same held for the path [from a border to a host](N174-underlay-loss.md).

**Fix.** The agent has the probes of `PartialLossMonitor` padded to its tunnel's or VMs' MTU, at most 1,500 bytes. The probes that decide whether an address is reachable stay small.
Earlier borders drop a padded probe, so the agent requests none while any border's answer lacks a new flag.

A low MTU that is configured consistently delays nothing: the border shortens a probe to its uplink's MTU, and a router may fragment it.

**Cost.** About 3 kB of traffic per probe. A link that always drops packets of that size silently now stops UDP and ICMP holds until its MTU is corrected.

**Limits.** Probes miss the loss of replies that are larger still, and a router that refuses only large packets with DF.

**Tests.** `test_router_drops_only_large_packets`, `test_hold_ends_with_a_low_mtu`, `HoldWaitsWhileLargePacketsAreLost` and `HoldEndsOnTimeIfOneBorderDropsPaddedProbes`.
