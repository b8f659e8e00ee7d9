# N60: N32 remained if the removed border started first

**Found by** a tester, a model, who swapped the two starts of N32. In 5 of 10 starts, both borders forwarded a fenced
lease although running agents were ahead. It takes two old disks and no controller.

**Cause.** The waiting border counted its peer's disk from the first gossip message, before an agent had probed that
peer. The delay of 300 ms applied only to a border's own uptime, which includes the loading of its kernel program. An
idle agent also probes a border only once a second.

**Fix.** A disk counts, for its border and its peers, 300 ms after that border's first input. The markers in the
witnesses' replies, which a starting border requests at once, count like the revisions in probes. No lease passed in 50 starts.

**Limit.** A host that does not answer within those 300 ms counts as unreachable.

**Cost.** A cold start from disks waits 300 ms after the last necessary border has opened its sockets. A start from
witnesses with contact is unchanged.

**Test.** `OldDiskTest.BorderThatNoHostAnswersWaitsForTheMarkerThatALaterPeerIsShown`. It replaces a process test that a
stall of 300 ms could fail.
