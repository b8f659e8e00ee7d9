# N222: packets that a border shed beside a flood counted as silence

**Found by** an independent tester, a model, that checked the second fix of [O20](O20-flood-keeps-blocks.md), which had caused it. A peer sent every 5 s to flows with a hold of 9 s.
While a border shed a TCP scan of all ports, 12 of its streams reached another VM. While it shed a flood to one UDP port, 196 of about 670 simultaneous streams did. Neither happened before that fix.

**Cause.** The flood no longer marked the address's probes. The peer's shed packets marked them for one second, but the agent stops holds only after six losses in several seconds.

**Fix.** A shed TCP packet counts like a UDP packet, so a scan marks the address. For 180 s after any drop that marks the address, an answer names no range, so the flood delays all of the address's holds.

**Cost.** O20's fix applies only while the flood is all that the border sheds for the address. One other shed packet in 180 s keeps the address's idle blocks leased, as before that fix.

**Limit.** The agent needs a few probes through the border to confirm the first such drop, so a hold that is about to end can still miss it.

**Tests.** `AddressProbeNamesThePortsOfDropsOnlyIfOneRangeHasThemAll`. `test_flood_to_one_port_keeps_no_distant_block_leased` now sends to an open port, because the border could shed a closed one's ICMP errors.
