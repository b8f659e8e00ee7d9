# N112: replies to a block that no border knew counted as silence

**Found by** an independent tester, a model. With direct egress and the borders cut off from the controllers, a VM
subscribed to streams from new blocks. The borders dropped the replies, the blocks were released, and another VM received
over 1,000 of the streams' packets.

**Cause.** Only probations waited until a forwarding border had the lease.

**Fix.** The lease's UDP and ICMP holds wait too, from the second heartbeat at which every answering border is behind it.

**Cost.** Such a block stays leased while the borders lag. A restarted agent takes all of its leases for as new as its
own revision. For one lagging border among current ones, see [N153](N153-one-lagging-border.md).

**Test.** `HoldWaitsUntilABorderHasItsLease`.
