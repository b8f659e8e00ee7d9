# O07: after 1,024 unpublished entries, writes did not resume on a third of the borders

**Found by** an independent tester (a model), who retried writes while one controller and all borders were down.

**Cause.** At that limit the leader planned nothing, including the two markers that reduce durability.

**Fix.** Those markers are exempt from the limit. A leader appends at most two before the watermark can advance.

**Cost.** The log can exceed the limit by two entries.

**Test.** `WitnessTest.ThirdOfTheBordersRevealsAtTheLimitOfUnrevealedEntries`.
