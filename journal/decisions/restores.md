# Restores learn the replaced state from the borders

This fixes N100, N162, N194, N199, N221, N236, N238, N239, N240, N212 and O23.

## The problem

A restore must fence every border of the state that it replaces, and outlast that state's timeouts. Release 0.2.0 took both from
whatever the asked controller had heard at that moment. Testers, all models, broke that eight times, and each fix added a heuristic:

| Bug | What the controller lacked | The heuristic |
| --- | --- | --- |
| W06, N100 | Anything beyond the backup | Inherit from its own memory |
| N162 | Its own state, after the loss of all disks | Borders report while no controller has their revision |
| N194 | Those reports, because a third controller still ran | They also report for 5 s after hearing an outdated controller |
| N199, N236 | A peer's newer state | Defer to that peer |
| N199, N238 | Reports that had not arrived yet | Wait 3 s after the start |
| N239 | Everything, because the wait sent the CLI to a stale peer | `Retry-After` |

Each took a missing report for proof. Four scripts still delivered one VM's replies to another. One of them (N240) needed no lost disk:
the restored checkpoint had the backup's revision but other contents, so a controller at that revision never loaded it.

## Options

| Option | Result |
| --- | --- |
| Refuse unless the controller has read from a quorum, or every known border has reported | The first plan; not built. Three of the four scripts would end in a refusal. It must parse a stopped etcd's disk, still accepts borders with empty disks as evidence, and needs a second copy for forced cold starts. |
| Restore through a forced cold start, to load the freshest log first | Not built. It takes two cold starts, and fails if the log is the reason for the restore. |
| A file with the members on each controller | Not built. It adds a stored format, and proves nothing once that disk is lost too. |
| Accept always, and let the leader gather the evidence before the fence | Chosen. |

The fence after a RevokeAll already needed every member. Only the list of members was unreliable, and the moment of the request is
the worst time to ask for it. [The rule](../../models/store.md#restores) now has no timeout: a change of the members settles on all but a
third of the previous ones, so enough surviving disks must show it. Empty disks count for nothing, and an operator then states
what no node can know.

A border keeps its previous state's summary only in memory. One that restarts before the leader has decided counts as empty, which is safe.
The controller's statement that it had a quorum read is in memory too, and its loss gives the safe case. A flag in the restored
checkpoint was rejected: a disk that returns to that checkpoint later would still claim to know everything.

Tenants' timeouts are not limited to the fixed bound, as first planned. That would refuse manifests that 0.2.0 accepted, and leave an
administrator's unsafe. The borders' summaries cover any timeout that has reached them.

The quarantine is `reuse_delay`, since the probation protects UDP. A new address waits for the fence and its own gateway's `reuse_delay`
(N212). After a quorum read, one that the replaced state never used needs no probation (O23). Without one, it needs the
probation however late it is added, because nobody listens on an address that is not declared.

The replaced state's long holds can take 10 MB, too much for each report or for one entry. The verification names one border and an
index in the log, so that border sends 2,048 at a time, and a new leader continues the copy. The first version considered only the borders
that were heard, so 1.5 s of silence ended the copy early. A reviewer, a model, found that (N343).

Two more gaps appeared on the way. A backup without addresses had no block to fence, so a new address was leased at once. And a
backup from before `egress: direct` skipped the wait for the egress permits.

## Evidence

Each of the six variants of the four scripts passed 10 of 10 runs, unchanged, on the three packet paths in turn. 36 restores and forced cold starts during
staggered starts of the controllers, up to 9 s apart, all succeeded at the first attempt.

The deterministic simulation restores in about one seed of ten. It finds four mutants: the backup's revision for the restored state (N240),
the members as known at the request (N100), no quorum of borders, and no timeouts from the borders.

## Cost

- Without a quorum read, UDP waits 10 minutes after the quarantine instead of 3, and the CLI first looks for a quorum for 5 s.
- If borders have lost their disks as well, or one of three is dead, the operator needs one more command.
- The fence waits 4 s for egress permits in every region.
- TCP returns after 1 minute with default timeouts instead of 3. Borders no longer enlarge their reports during control plane outages.

## What remains

A border, a long hold or a timeout above 10 minutes that was added while over a third of the borders heard nothing is known only to the controllers.
If they all lose it, the restore misses it. Publishing such a change only once the borders have it would close that, but would stop every
grant while those borders are down. A leader or border of 0.2.0 ignores the new fields: the former behaves as before, and the latter counts as empty.

**A false alarm of the simulation.** One seed reported `early_grant` after a restore. The simulated operator was still polling for an earlier forced cold start, and
confirmed as down two borders that then returned with their disks. It now stops polling when a restore begins, and that seed passes on the commit where it failed.
