# N120: another gateway's unannounced address stopped this gateway's timeouts

**Found by** an independent tester, a model. Behind loose reverse path checks, with two addresses of which the router
had no route to one, the other's idle flows never ended and its blocks stayed leased.

**Cause.** A border takes an address probe's source from the region's other addresses, and the router drops one whose
source it cannot route.

**Fix.** At most once a second, the border tests each source that it uses with a packet to its own uplink address, and avoids a source whose test is unanswered.
If it finds no other, it uses the probe's destination, provided that this passes its test. A router that drops every test gets the same probes as before.

**Rejected.** Learning from the address probes themselves: they return through any border, and a lost one does not show whether its source or its path is at fault,
which [N131](N131-partial-share-loss.md) must know. Always using the destination as the source: some routers drop such a packet.

**The first version** sent valid packets, and expected to discard Linux's ICMP errors at the TUN device. Without a route to that device they left through the uplink, which
the scenarios on TAPs reported. A test now has an invalid UDP checksum, so Linux stays silent.

**Cost.** One test a second per border and source in use, usually at most 256. Each packet counts as a UDP checksum error in the border's kernel. The first probes from
a rejected source are still lost, which can delay holds once, by a quarter of their length and a few seconds.

**Tests.** `test_unannounced_address_behind_loose_reverse_path_checks`, `ProbeSourceTest` and `ProbeSourceMonitorTest`.
