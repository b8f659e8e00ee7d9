# N94: false alarms use up the repeats of first packets

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md). After four alarms, or within 600 ms of one, a border's failure caused no
repeat, and connections waited for the VM's retransmission.

**Cause.** `RepeatSchedule` bounded the repeats with a budget of failures, and ignored a failure during the rounds of another.

**Fix.** Every failure gets both rounds, those of a burst 80 ms apart. The bound is now for each packet: it is in at most one first and
one second round.

**Cost.** While borders flap, every unanswered first packet is repeated twice. The test of the budget asserted the opposite, and was replaced.

**Tests.** `RepeatScheduleTest`, `BorderSelectionTest.FlappingBorderCausesTwoRepeatsOfEachUnansweredQuery`.
