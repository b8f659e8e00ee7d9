# Witnesses and permits

## Problem

Release 0.1.0 took all evidence from the borders' disks. Four outages with intact disks followed, each
reproduced with `tests/cluster/control_plane/test_witnesses.py` on its binaries:

| Outage | Cause |
| --- | --- |
| Restarted borders stay down beside dead peers | A fence could skip a third, and one disk may be old, so a start needed more than two thirds. |
| No grant after a second controller restarts | A commit needed a third of the borders, so a cold start needed more than two thirds. |
| A host without controllers ignores a new border | Only controllers sent the membership. |
| One dead border stops reclamation | Nothing bounded how long a silent border forwards. |

## Which hosts attest

| Option | Result |
| --- | --- |
| A majority of all active hosts | A stale border has a stale host list, so every registration would be a reconfiguration. It costs 10,000 queries per border and permit. Not built. |
| Hosts attest their applied revision | Under load it is always ahead of the borders' disks, so a border would wait for grants that cannot harm it. |
| **Up to 15 hosts, named in the log, attest a marker** | One reconfiguration rule, joint quorums as in Raft. 7.5 queries a second per border at any size. |

The marker travels through the borders, not through the agents' sessions. That reaches hosts without a
controller, takes about 100 ms instead of a heartbeat and a relay, and checks the witness's address in
both directions, so a superseded agent at another address cannot count. A border passes on only a marker
that it has fsynced. Otherwise a power loss would leave the witnesses ahead of every disk.

A restarted agent could become a witness by hearing a forwarding border. That needs a second round for
the witnesses too, and a stale border could reseed them. Registration is simpler: it is a log entry after
anything that the host attested before.

## Skipping a silent border

**By the router.** Not built. A border's BGP state is known to its routers alone, and by default nothing
reports it to the controllers. Probes looped through a router show only that this router prefers other
borders. A site that is cut off with its own router, a border and a host looks like a site without power,
and skipping it would break P1.

**By permit.** Chosen. P1 then depends only on running clocks (`WEAK_FROZEN_BORDER_CLOCK`). The cost falls on
P4: a border with no quorum at all stops after 30 s, where 0.1.0 went on. `WEAK_RENEW_ALONE` shows that
no rule without router evidence avoids this, because that border sees the same as one that a fence has
skipped. The quorums are therefore as small as the fence allows: a third plus one, instead of a majority.
Crashes of borders and controllers, in any number, never stop it. About two thirds of the witnesses must be
down at the same time.

At first a reporting border's silence of 1.5 s also restarted the wait, and one stall of a busy test machine
made a reclamation take 62 s instead of 40. Only a new boot ID matters for safety.

## One disk

Requiring two disks would have kept the witnesses out of every fence that has all borders. But a region's
last border could then not restart without a controller. Requiring the witnesses in every fence instead
blocks reclamation for good when most of them are decommissioned at once. `WEAK_LONE_DISK_WITHOUT_CONTACT`
shows that both cannot hold without a clock. So a fence without the witnesses waits 40 s, and one disk is
enough only if they heard a forwarding border in the last 30 s.

## A bare majority of controllers

Moving both quorums to a majority of the borders fixes the outage, but stops grants with one controller and two of
three borders down, which worked in 0.1.0. Logging the live borders as the voters handles failures only
one at a time. The leader therefore keeps the third as a mode that the witnesses know of.

Wrong guess: that the witnesses would have to promise epochs, and forget them on a restart. One more
commit after their acknowledgement is enough (`WEAK_REDUCE_WITHOUT_CONFIRMATION`), since a cold start asks
them only after it has stopped a majority of the members.

## Direct egress

A host that bypasses the borders needs a permit from one that forwards. After the second round no such border
lacks the fence or grants a permit to a host that lacks it, so one more wait of that permit's length is enough (`DIRECT_EGRESS`, and
six `WEAK_EGRESS_*` counterexamples). The host's permit then need not be limited by its issuer's.

## Model size

With each answer as a step, two borders and two hosts did not finish in 25 s. Markers only increase and a
permit runs from its request, so a quorum can be read in one step: 36,000 states, and 1.0 million for three
borders. Three borders with a replacement of a witness did not finish in 25 s; one and two do.

## etcd's files

The store still reads and writes etcd's write-ahead log and snapshot. Witnesses hold one log position and
no entry, so the seed must still come from a controller's disk, with the entries past the saved commit
index, which `--force-new-cluster` drops. Nor can any public interface choose the cluster ID that fences
older epochs, or read a stopped member's last position without starting it. Keeping a second copy of the
log in our own format would remove that dependency, for one more fsync in each grant.
