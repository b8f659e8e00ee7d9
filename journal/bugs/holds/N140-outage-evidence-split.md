# N140: few flows on several borders hid an outage beyond the router

**Found by** an independent tester, a model, that ran the test of [W05](W05-lost-replies-as-silence.md) with four borders. In 4 of 6
runs, the block of a stream that never paused was released. In another run, the block stayed leased for over 60 s after the outage.

**Cause.** Each border judged by its own packets alone. It had to have received steady traffic and to send 100 unanswered packets, but the router's hash chooses
the first border, and the host the second. For the same reason, a border that received nothing after an outage kept its suspicion.

**Fix.** The gossip carries the time of each border's last packet from the internet, and a reception at any border counts for all. Several borders then behave as one.
The report is up to 200 ms late, or later after a partition, so a border remembers when it sent its last 100 packets, and counts those after the reception. A reception that a
border notices after its own pause or restart is not reported: its time is unknown, and it would end the peers' suspicions.

**Rejected.** Reporting the two facts separately, for the agent to combine: a border cannot know that its packets are unanswered, because their replies arrive elsewhere.

**Cost.** Nine bytes in each gossip message. A quiet region with several borders and one-way traffic now waits as one with a single border does. Borders that cannot hear each
other, or run an earlier release, judge alone.

**Tests.** `test_upstream_outage.py` with four borders, which also asserts the release after the outage, `PeerReceptionTest` and `InternetReceptionTest`.

That test had a race: its only burst followed the outage's start by 23 ms, and a border samples its counters every 50 ms. Packets in the sample of the last reception must count as
answered, or every exchange of 100 requests would end in a suspicion. The test now sends three bursts, all before the uplink counts as idle.
