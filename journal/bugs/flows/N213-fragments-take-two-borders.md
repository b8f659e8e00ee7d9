# N213: the fragments of one datagram took two borders

**Found by** an independent tester, a model, without any fault. A Linux server discarded 14 to 27% of bursts of 4,000-byte datagrams, and none with one border.

**Cause.** The agent chooses a border by the lease, and the fragments after the first have the lease of the IP identification. Each border forwards in batches, and Linux
discards a partial datagram after 64 other fragments from its source.

**Fix.** Every fragment takes the border of its flow's lease.

**Cost.** None: the other packets take the same code as before.

**Test.** `FragmentOrderTest`. The tester's script lost none of 1,500 datagrams in three runs with the fix.
