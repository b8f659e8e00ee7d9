# O06: one cut link livelocked a cold start

**Found by** an independent tester (a model): 5,079 epochs were seeded in 30 s.

**Cause.** Each end of the link saw itself as the freshest log. It learned the other's promise through the third controller
or a border, stopped its seed, and proposed again at once.

**Fix.** A controller that a seed counts repeats that seed's log position, and nobody proposes against it without a fresher
log. A promise can arrive before that position, so a superseded seed also waits 100 ms, doubling up to 3.2 s. Only the
time of a proposal changes, which the model leaves free.

**What failed.** With that alone, 1 of 131 random fault schedules had no write for 25 s: a seed among five controllers heard
only one of them, which relayed it to the rest. Any peer that heard such a controller directly had always waited for it
too. A controller that has heard fewer than a majority of logs for 1.5 s now says so, and nobody waits for it. Its promise
does not count if its log is fresher, so it is treated like one that is not heard. That let an empty disk
propose when it waited for nobody, which crashed the simulation; a proposal now needs a log (`EmptyDiskNeverSeeds`).

**Cost.** A superseded seed waits 100 ms to 3.2 s before it proposes again, which can lengthen a cold start.

**Tests.** `RecoveryCoreTest.RelaysTheSeedThatCountsIt`, `DefersToASeedThatItCannotHear` and
`NeitherAwaitsNorCountsAFresherLogThatLacksAMajority`. The simulation's
`cut_controller_link` runs the case too, but did not show the livelock without the fix in a short search.
