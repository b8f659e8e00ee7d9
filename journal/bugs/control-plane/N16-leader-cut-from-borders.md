# N16: a leader that reached no border kept leading

An independent tester, a model, cut the links between the leader and the borders. Of 500 new flows per VM, 193 to 250
neither passed nor were refused, and `status` reported an outage.

**Cause.** The watermark waited only for borders that the local controller hears, so the leader revealed grants 150 ms
before a follower sent them to the borders. Such a leader also completes no fence, and nothing replaced it.

**Fix.** A border that only other controllers hear now holds the watermark until one of them advances its own, for at
most 200 ms. A leader steps down after 3 s in which a peer hears all of its borders and more. Controllers in that
position let the others take over first. Comparing sets instead of counts means that three different cuts cause no
takeover.

**Cost.** One takeover. If the better controller cannot lead, the 3 s double each time, up to 10 minutes. Grants in the
first 1.5 s of a cut, while the leader still counts the borders as heard, can lose their first packets.

**Tests.** `BorderReachTest`.
