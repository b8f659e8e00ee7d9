# N174: loss in the underlay on one path, or of large packets, counted as silence

**Found by** an independent tester, a model. The underlay dropped the tunnel packets of one of four equal-cost paths, or those over 1,500 bytes. A block was
released on time, and after the repair its streams, which had never paused, reached another VM.

**Cause.** A border returned each address probe as a small frame from port 6081. The kernel path gives replies a source port per flow, and they can be large.

**Fix.** The probes that look for partial loss are [padded](N152-mtu-black-hole.md), and their answers are as large as a data frame with the same packet. Unless its
fast path is off, a border sends each such answer from a port of the replies' range. The token's path bits select it, so a [repetition](N131-partial-share-loss.md) takes the same path.

**Rejected.** Telling a host which blocks still receive packets. Scans reach every block, so that needs state per flow in the borders.

**Cost.** A short-lived socket for each answer. A dead path in the underlay stops the UDP and ICMP holds of every host that it serves until it is repaired.

**Limits.** Probes are a sample, as in N131. The borders stay `healthy`, and the affected replies are not relayed. The fix is inactive while a border of an earlier release is a member.

**Tests.** `test_underlay_drops_some_tunnel_packets` and `PaddedProbeTest`.
