# N114: a witness forgot its contact at a reload

**Found by** an independent tester (a model). A lone border was killed without a controller, two of three agents were
reloaded, and the border then stayed `catching_up`.

**Cause.** The checkpoint had the marker, but not the time of the last contact with a forwarding border.

**Fix.** The checkpoint has that time, on the boot clock, and is saved when it is over 1 s behind. A time in the future
counts as no contact.

**Cost.** Each of the up to 15 witnesses saves its checkpoint to memory at most once a second.

**Test.** `WitnessTest.CheckpointKeepsTheContact`.
