# N72: a border that was cut off from a host and its first border never relayed

**Found by** an independent tester (a model). The flows that the router hashed to that border got no reply during the cut.

**Cause.** Every path check went through the host's first border, which could not pass it on.

**Fix.** Each check goes through all of the host's ranked borders, of which there are up to four. Taking turns would let
a relay expire between two working ones.

**Limit.** A border that is cut off from all four does not relay.

**Cost.** Up to four datagrams per host and second for each silent border, instead of one.

**Test.** `BorderSelectionTest.SendsPathChecksThroughEveryRankedBorder`.
