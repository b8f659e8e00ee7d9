# N23: borders disagreed on who reassembles a reply

**Found by** an independent tester (a model), with a router that sends one datagram's fragments to different borders.

**Cause.** Each border chose among the healthy borders that it hears itself. With none healthy, each chose itself, and all fragmented replies were lost.
With one border-to-border link cut, the lists differed, and 60 to 70% were lost.

**Fix.** Without a healthy border, the choice is among the forwarding ones. Each border also gossips how many forwarding borders it hears, and only
those with the highest count are chosen. If a healthy border hears all others, all of them hear it, so the lists agree. Relaying a second time toward a
higher hash was rejected: it does not help a border that chooses itself while the others choose the peer that it cannot hear.

**Cost.** The borders at a cut link reassemble nothing, so the others do more. A change of a count sends gossip at once, and while the borders notice
a peer's failure or return, for about 200 ms, datagrams in transit can be lost. The counts are unused while a border of an earlier release is heard.

**Left.** The lists can still differ if no healthy border hears all others, as with two borders, and a cut that spares the gossip is not noticed.

**Tests.** `BorderFragmentTest.BordersThatAreAllDrainedAgreeOnWhoReassembles`, `BorderFragmentTest.BordersWithACutLinkAgreeOnThoseThatBothHear` and
`test_fragmented_replies_arrive_while_one_link_between_borders_is_cut`.
