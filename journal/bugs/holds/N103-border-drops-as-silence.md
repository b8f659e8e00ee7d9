# N103: a border's own drops counted as silence

**Found by** a model that compared commit 967fd65 with main. While a border's TUN queue dropped every packet, the block
of a stream with a packet every 50 ms was released.

**Cause.** Address probes have their own socket in the border, so they returned, and no agent heard of the drops.

**Fix.** A returned probe says whether the border has dropped inbound packets in the last second. The agent counts such
a probe as lost in the samples of N44.

**Rejected.** A notice to every host, as in that commit, lets a flood at one address stop every gateway's holds. Shed
packets now mark only their own address. Withholding the probes would also stop TCP timeouts, and move direct egress
onto the overloaded border.

**Cost.** A queue that overflows or expires loses unknown packets, so it stops the UDP and ICMP holds of all addresses
while it lasts, even if the kernel program still forwards their plain packets. An episode that no probe meets is missed.

**Tests.** `test_full_queue_of_a_border` and `AddressProbeReportsOnlyRecentDropsOfItsAddress`.
