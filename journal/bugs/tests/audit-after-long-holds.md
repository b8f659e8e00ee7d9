# The audit after long holds and verified flows

Six fixed runs failed once [long holds](../../decisions/long-holds.md) and verified flows had landed. Three causes were in the audit. Correcting
the first revealed faults of the product. No check, time limit, schedule or seed was changed.

## In the audit

| Failure | Cause | Change |
| --- | --- | --- |
| `hosts`: pings with neither a reply nor a refusal | The server changed the payload's kind in an echo reply, so a probation discarded it. | The reply is identical, as RFC 792 requires. The capture's parser derives its kind from its source address. |
| `stopped_agents`: refusals below the floor | Half of the flows get a late reply. In the blocks that the VM got after its revocation, other VMs had had one on 44 to 64 of the 64 tuples toward the server. | That gateway's `stream_reuse_delay` is 8 s, scaled like its other timeouts. |
| `streams_after_kill`: no flow of the replaced VM, TCP included | Without a `guest_id`, a reissued block now has a probation. It held the streamed tuples, and the server ignores unreachables, so the deleted VM's lease never ended. | That VM has a `guest_id`, so its block is again reissued, released and revoked. |

An exemption from `check_floors` for held tuples was rejected: the capture would have justified it for nearly every port of that pool.

The last two are documented behaviour, and remain costs of the product. Grants ignore long holds, so a VM can be refused inside its
floor with `stream_hold`. In a pool of floors only, a peer that ignores unreachables keeps a deleted VM's block from its successor.

## In the product

- **A running ping changed its port**, when the probation ended, a ready block arrived or a stray packet did, and was refused if no port was free.
  Each request tried the ordinary search first. A ping now keeps its verified tuple while the lease lasts (`RunningPingKeepsItsEndpointUntilItsLeaseEnds`).
  It still moves after a reload or restart of the agent, which forgets verified flows.
- **A verified ping's tuple passed to the VM's next ping** up to 1 ms before `icmp_timeout`, because record times are rounded down. It now stays reserved for 100 ms longer.
- **One VM lost all packets for 2 to 4 s**, in 5 of 12 runs on a loaded machine, while its host's other VMs lost none. Its requests were delayed and not dropped, and in the run in which
  the time of the last pass over the interfaces was known, they resumed exactly at the next poll, 5 s later. That fits a `GuestWatch` that was disarmed without a notification. **The trigger
  was not found**; it hit two clusters at once, as a third replaced a VM. A port that defers requests because its device does not confirm the guest now requests a pass itself. Sampling the watches afterwards
  showed three hosts' watches disarmed within 1 ms of each other, and armed again after 60 to 160 ms. One suspect is `watch_veth_peers`, whose key has no namespace.
  This change has no regression test other than the audit.

## Open

Four of the extended runs were tried once. Two failed, both with stalls for over a quarter of their time, and neither with a wrong delivery:

- `streams_after_second_revocation` (N360, both paths, 2 of 2 later runs): each ping that changed its port did so at the reload, during its probation.
  `VerifiedFlows` was not handed over. The audit was right: [N360](../holds/N360-verified-ping-lost-at-restart.md).
- `streams_during_flooded_probation-on` (N361): 55 of 374, 12 of 859 and 23 of 578 replies beside the flood were lost in three later runs, each time
  in one burst. `RcvbufErrors`, sampled every 20 ms in the third run, rose at that moment. `FloodLimiter` relaxes a limit until a backlog appears, and
  `ReceiveQueuePolicy` has by then reduced the buffer to 2 MB, which a stop of 50 ms and a wait for a CPU overflow. The cycle took 4 s.

**Open.** [N351](../guests/N351-truncated-notifications.md) is the disarmed watch, and N352 the refusal inside a floor ([since fixed](../../decisions/incremental-pools.md)). N314, a tester's find, is an ICMP stream in both directions that stops as a loss begins: it
looks like a finished ping, and 19 of 62 reached another VM in one run.
