# O01: the remedy for dead borders was refused

An independent tester, a model, powered off two of three borders and followed docs/fencing.md. Every form of
`confirm-down` was refused, and fences and membership changes waited forever. So did one of two borders, if its
replacement was declared first.

**Cause.** More than a third could be skipped only if a single border was missing and the current step had removed it.
That step waits for all previous members, and no other step starts meanwhile.

**Fix.** A deleted border that the operator confirms down is retired. The leader omits it from all rounds until it has
left, is heard again or is declared again. The limit of a third applies to the other missing borders.

Rejected: amending the unsettled step at each deletion. Borders that the first version of the step had added could hold
a membership that no round covers.

**Cost.** A retired border must stay off until it has left, and be erased. `WEAK_START_RETIRED_BORDER` and
`WEAK_KEEP_RETIRED_DISK` in border_fencing.pml have a counterexample for each. Without the witnesses, its removal now
waits 40 s like any other round. The leader holds the confirmations in memory, so a new leader needs them again.

**Tests.** `BorderMembershipTest` with 2, 3, 4 and 16 borders, the model's `RETIRE_BORDERS` configurations, and
`retire_dead_borders` in the deterministic simulation.
