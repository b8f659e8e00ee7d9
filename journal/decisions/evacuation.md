# Evacuating a silent host

## Problem

With floors of 89%, 192 of 300 VMs that were declared on surviving hosts had no TCP or DNS (N265). Their blocks stayed with the silent hosts,
because a mass revocation is suspended. Deleting those hosts still cost 40 s for the fence and 60 s for the quarantine. The target is 60 s.

## Options

| Question | Option | Result |
| --- | --- | --- |
| What is fenced? | The whole zone, after a timeout | Rejected: it ends the flows of a zone that is only cut off. |
| | **Each lease that no declared VM or move owns** | Chosen. It cannot end a declared VM's flow, so it needs no proof of death, and 5 s of silence suffice. `host_timeout` would give 30 + 40 s. |
| When does it complete? | With the next wait for permits, as before | Up to 80 s: an orchestrator declares VMs one by one, and the second just misses the wait of the first. |
| | With the wait in progress | Unsafe. A skipped border can catch up to the first fence unnoticed, and renew its permit. The [model](../../models/evacuation.pml) has the counterexample. |
| | **With its own wait, started within 4 s** | Chosen. Up to ten overlap, and each has all earlier fences, so any of them may be dropped. |
| Who skips the quarantine? | Any VM of the same name | Rejected: the model then gives another guest a block that still gets TCP replies. |
| | **The same addresses and `guest_id`, or interface** | Chosen. That is what a reboot already trusts. The VM records its last two attachments, because a lease names only an attachment. |

A block that is taken over always gets a probation, even with a `guest_id`: the former guest may still run, and its host's holds are lost. Its long holds
stay with the former attachment, so they also bind the VM itself.

A sliced block is taken over only by all of its owners together. With any of them, one VM of eight would occupy the block, which would serve eight after its quarantine.

**`zone confirm-down`** stores nothing. The API repeats one command until the fences are complete, so the operator's statement covers the time after each marker,
and a change of the leader loses nothing. A stored "zone is down" would have to be withdrawn before any of its borders starts.

A zone whose hosts and borders are all silent keeps its leases whatever its size. Before, a zone of under 50 hosts with a third of the borders was revoked,
and a larger one suspended the revocation of dead hosts everywhere.

## Measurements

On a busy machine, in the [partition test](../../tests/cluster/borders/test_zone_outages.py), all four VMs had TCP and DNS within 49 s of the partition. A tester, a model,
saw 46 to 62 s in runs that included direct egress and failed migrations.

## Limits

The floors of evacuated VMs are reserved at once, so they take the free blocks, and surviving VMs above their floors are recalled until the takeover.
