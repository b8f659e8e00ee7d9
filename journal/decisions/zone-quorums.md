# Quorums that survive a zone

## Problem

A fence could lack a third of the borders. 16 borders in three zones are 6, 5 and 5, so the loss of the first zone blocked every fence (N265).
With 15 random witnesses, some zone nearly always held more than the five that a fence may lack.

## Options

| Option | Result |
| --- | --- |
| Sets instead of counts: a fence may lack a third or any one zone, and a permit needs more than a third, from two zones | Not built. Each border needs every member's zone as of each membership, but members are refreshed from their declarations at once, without rounds. |
| Weights, so that each zone has a third of the votes | Not built. It has the same problem, and the margins of "one old disk" are counts. |
| **One number in the membership record** | Chosen. A fence may lack k borders and a permit needs k + 1, which no zone has alone. Every existing rule keeps its form. |

k is the largest zone below half, or a third. It changes through the rounds, with both values in force meanwhile. The
[model](../../models/zone_quorums.pml) has counterexamples for a permit that still takes a third, for a change that passes under the new k, and
for k at half or more, where the skipped borders and one old disk start cold. The deterministic simulation gives every eighth seed five borders in
three zones, and finds the first of those as a mutant.

A wrong guess: that release 0.2.0 cannot follow a log with an unknown feature. It can, and ignores k. A reviewer, a model, found that two downgraded borders
would renew each other, so a fence now skips more than a third only if none of them has reported an earlier release.

The cost: a permit from peers needs 7 of 16 borders instead of 6.

**Witnesses** keep their rule of a third. The leader spreads them instead, which needs no change on the borders. A zone with only one live host limits every zone to one
witness when there are three zones.

**Egress** stays in the zone only while half of its borders are healthy. With "any", the last border of a zone would get all of that zone's traffic.
