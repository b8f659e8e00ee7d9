# Border start-up, fence rounds and membership

## Problem

A block may be granted again only when no border can still pass its old lease. The starting rules
covered a fixed set of borders, took a cold start as one atomic read of several disks, and said only
that a membership change "passes the two rounds". The implementation needs more than that: messages
are late, applying and fsyncing are separate, and borders come and go.

## What the model added

`models/border_fencing.pml` has a counterexample for each of these weaker rules.

| Weaker rule | How it fails | Rule in force |
| --- | --- | --- |
| Rounds for a removal wait only for the remaining borders | The removed border never learns of its removal and forwards with its old map forever. | Rounds for a change wait for the previous members. |
| Rounds for an addition run over the new membership | Going from two to three borders allows one skip. The skipped disk plus one old disk are a quorum of the old pair. | The same. The added border is not awaited: it forwards only after applying its own addition. |
| "More than two thirds of the disks" with one border | Its own old disk is the quorum. | At least two disks. |
| Save state as soon as it arrives | An empty border copies a peer's old disk, restarts, and counts as a second one. | Save the map only after catching up. Epoch promises are saved at once. |
| Accept any "caught up" message | A message from before the restart confirms an old map. | Confirmations name the recipient's boot ID. |
| Report what is applied | A crash loses the fence, and the disk is now an old one. | Report what is fsynced. |

One case has no fix. With two borders, one is removed while it is down, later starts again, and the
other comes back with an old disk. Both disks then show the same old membership. It is documented as
a second old disk, and a test pins the counterexample.

The single-border rule trades availability for isolation: the lone border waits for the control plane.

## Size of the model

With separate apply and fsync steps and one step per disk read, three borders take 1.1 million states
and 7 s. Four borders, or three with a membership change, did not finish in 40 s. Bounding the number
of faults was a wrong guess: it did not make four borders finish either.
Merging apply with fsync and reading a quorum in one step (`COARSE_STEPS`)
gave 59,000 states for four borders with unbounded faults. The fine model therefore covers up to
three fixed borders and changes between one and two, and the coarse one covers the rest.

The first progress runs failed with a dead border in a membership of two. That is the rule working:
one of two is more than a third.

## A deadlock that the model could not see

A starting border also waits for any revision that it has seen in an agent's probe. At first it
reported "not caught up" meanwhile. The deterministic simulation found the cycle: a cold start of the
store from a bare majority needs caught-up borders, and the borders needed a revision that only the
store had. The probe rule now delays only forwarding.

## Powering off a border that was about to return

With two of four borders partitioned, the rounds must wait. When the partition healed, one border
reconnected first, the other became skippable, and the fence command powered it off: 2 of 8 runs of
`reassignment-between-tenants.yaml`. That is safe, so no model objects. The fence command now waits
2 s after any timed-out border returns (0 of 16 runs).

## Catch-up from peers

Pull alone, at the gossip interval, would leave a border that has lost only the controllers up to
200 ms behind each grant, and the first replies would be lost. Such a border instead subscribes to
one peer, which pushes each entry before it sends the report that makes the grant usable.

A border with an empty disk knows no peers. A peer list on the command line would repeat the declared
borders and go stale, so every border dials every member, and one of the two sessions is dropped.
