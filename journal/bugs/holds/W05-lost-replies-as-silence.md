# W05: lost replies counted as a peer's silence

**Found by** an independent tester, a model. Streams with a packet every 500 ms reached another VM after four faults: a
partition between one border and the host, a dead border that the router kept using, an agent's restart during a router
outage, and an outage beyond the router.

| Cause | Fix |
| --- | --- |
| The agent stopped its clock only if every border was silent, or two address probes in a row were lost. | While any border has failed, time counts only after 16 probes per border have returned in a row. They now return through a relay too. |
| A new agent took hairpinned packets as proof that the router drops only probes. | That inference needs a border that receives packets from the internet. The checkpoint also records that a probe has returned. |
| Nothing watched the path beyond the router. | A border reports when steady inbound traffic has stopped while it keeps sending. |
| Loss extended only holds, so a flow's idle timeout ran through it and left just `reuse_delay`. | A flow's hold starts later by the loss since its last packet. |

**Rejected.** Waiting while any border is silent stops reclamation for good. A fixed wait is unsafe in a partition, and
remains only where no probe works. Treating idle uplinks alone as an outage stops every quiet region. Letting loss delay
the idle timeout would keep a VM from reusing its own ports.

**A wrong guess.** After an outage of all borders, an agent found them again at one a second, which now delayed holds by
16 s. It probes them all as soon as one returns.

**What cannot be known.** A packet that is lost on the way to the router looks exactly like one that was never sent, as
long as others arrive. The same holds for a total outage of a region that sends nothing.

**Direct egress.** The borders see no outbound traffic then, so each request for an egress permit carries the number of
packets that the host has sent beyond those that it has received. That report is up to a second late: counting it at
once would take the end of an upload for an outage. It therefore counts only after 3 s without a packet from the
internet. Hairpinned packets arrive through the router in that mode, so the border's kernel program now tells them from
the internet's.

**Cost.** A failed border delays UDP and ICMP holds and probations by up to 31 s after the router has withdrawn it.
While it is down, each host with a lease sends 9 more probes a second (16 borders, default timeouts).

A quiet region in which 100 packets go unanswered after steady traffic delays those holds until a packet arrives from the
internet, for at most an hour. It cannot be told from an outage, and raises `BlocknatUplinkOutage`.

**Tests.** `test_upstream_outage.py`, `HairpinnedPacketIsNoInternetPacket`, `ReplyPathTest`,
`UplinkMonitorTest`, `PeriodicPeerTest.LossBeforeTheFlowsTimeoutExtendsItsHold`, and
`ForwarderTest.AddressProbeReturnsThroughTheRelayOfItsHost`.
