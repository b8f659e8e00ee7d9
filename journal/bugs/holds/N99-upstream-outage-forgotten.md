# N99: a flap or a border's restart hid an outage beyond the router

**Found by** an independent tester, a model. 2 s into such an outage, the link returned for 0.6 s, or the borders
restarted one at a time. Blocks were released, and streams that never paused reached another VM.

**Cause.** A border suspected an outage only if its last run of received packets had been steady, and a new process has
seen none.

**Fix for the flap.** A burst keeps the evidence of steady traffic if it arrives within 3 s of the last packet, or while
an outage is suspected. A burst after a pause with fewer than 100 sent packets still erases it.

**Cost.** In a quiet region with one-way traffic, a single packet from the internet no longer ends the wait for good. It
still ends an hour after the last steady traffic.

**Fix for the restart.** The empty file `steady-traffic` in the data directory tells the next process that there was steady traffic. Its hour
starts again. Assuming that at every start would have stopped the holds of each new region with one-way traffic.

**Fix for empty disks.** Each reply to an agent's probe now has the content of the border's two files, or says that it is unknown. The agent remembers the last that it heard,
and returns it in an `UplinkReport` to a border that asks. Peers could not do that, because all of them may restart, and the controllers may be down. Only a border that asks gets the
new frame, so versions mix.

**Cost.** A border with an empty disk now waits like one with its old disk. The evidence is still lost if every agent restarts too, while no border has it.

**Tests.** `FlapsOfTheLinkDoNotHideAnOutage`, and `test_border_restarts_during_an_outage_beyond_the_router`, which failed in ten of ten runs
before the fix and passed ten of ten with it. Its case with an empty disk, `ReportedSteadyTrafficReplacesALostDisk` and `AgentReturnsTheLastUplinkHistoryToBordersThatHaveLostIt` cover the last fix. The tester's script passes in both variants.
