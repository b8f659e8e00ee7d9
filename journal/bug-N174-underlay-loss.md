# N174: loss in the underlay on one path, or of large packets, counts as silence

**Found by** an independent tester, a model. The underlay dropped the tunnel packets of one of four equal-cost paths, or those over 1,500 bytes. A block was
released on time, and after the repair its streams, which had never paused, reached another VM.

**Cause.** A border returns each address probe as a small frame from port 6081. The kernel path gives replies a source port per flow, and they can be large.

**Status.** Open.

**Test.** `test_underlay_drops_some_tunnel_packets`, expected to fail.
