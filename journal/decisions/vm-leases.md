# Leases per VM

## Problem

In 0.1.0 the VMs of one gateway on one host shared blocks. Two heavy VMs on one host divided one fair share, `lookup`
named candidates, and a rebooted host's VMs had no floor on a full pool. The new flow table needs each block to have one owner.

## What ownership costs

`bench/ports/lease_count.py` computes the leases under both rules, with the peak's traffic. It is a model, not a measurement; for 0.1.0 it is
3% below the measured 499,000.

| Case | VMs alone in their gateway on their host | Shared | Owned | Change |
| --- | --- | --- | --- | --- |
| The region's peak | 96.7% | 483,498 | 484,195 | +0.1% |
| The same, all VMs in one gateway | 0% | 444,169 | 484,195 | +9.0% |
| One gateway, a fifth of the traffic | 0% | 90,934 | 133,317 | +46.6% |

The cost is about half a block of rounding per VM, plus its own headroom. It matters where a tenant packs light VMs densely, and
a smaller `block_size` reduces it there. Floors are rounded too: 40 VMs with 1,400 ports each reserve 880 blocks instead of 876.
Against that, a VM now reuses its own closed TCP tuples, so those ports are wanted but not required: in `block-transfer`, 12,000 short
connections/s no longer drain one address at all.

The model has no DNS. A VM that queries four or more DNS servers keeps 1,024 ports while the pool has room, which can add far more than ownership does.

Memory at 60,000 VMs and a million leases, peak of the largest controller and of one border, on 2 cores:

| Version | Controller MB | Border MB |
| --- | --- | --- |
| 0.1.0 | 408 | 179 |
| Owner added to the index by host (32 bytes an entry) | 480 | 208 |
| Gateway and block size removed from that entry (24 bytes) | 452 | 180 |

The rest is the per-VM shares and the larger checkpoint. The first version also looked up each block's owner by binary search when it built a
pool. On 32 cores, that version's first grant after a restart took 1.36-1.76 s against 0.89-1.04 s. Pools now scan each holder's index once;
that was not measured on an idle machine.

## Formats and the upgrade

A 0.1.0 border rejects an unknown record type and any other format version, but ignores unknown fields. Owners are therefore
a field of `Grant`, and features a field of `Takeover`, which the leader repeats. Only a controller's snapshot has version 2, so that an old controller
cannot load it and drop the owners. `vm_leases` then needs only the controllers. Had it needed the borders too, one dead
border would have left every upgraded agent unable to open a flow.

A host's shared blocks count toward the floors that its VMs do not own yet. That one rule covers a 0.1.0 agent, a host in the
middle of its upgrade, and slices, without the log recording which kind a host is.

## Slices

Owners never change, so a VM that is added alone gets a block with one used slice. Hooks add VMs one at a time, which would waste seven eighths of the
pool. Filling the unused slices later would need a second kind of lease update in the agent and in the history. Instead, each new sliced lease takes in the
owners of the sparsest ones, and a lease whose owners all have a newer slice is published as draining. That state is derived, so it needs no record.

## Fair shares

Shares came from the lease map alone: a denied VM borrowed a quarter of the reserve, which recalled as much. In `two-heavy-vms` that was 5
blocks per round of draining, and the second VM had 65% of its connections refused. A denied agent cannot state its need, since it refuses at once.

| Option | Result |
| --- | --- |
| A denied VM wants everything | Not built: it halves a crawler for a whole hold time, for a neighbour that lacked five blocks |
| Claims in the log | Not built: they expire, and the log has no time |
| **A claim of 4 times the VM's excess, relayed in heartbeats** | 45% refused; the share is reached in two rounds |

The leader's own pools have no claims. The controller that serves a host lowers its demands to the fair share before it forwards them.

The port scenarios also found three faults in the new agent's side of the policy:

- The trend of past connections kept an idle VM's last block for 5 s, and `oversubscribed` refused 14% of the second group.
- A search of all ports in turn crossed the VM's full older blocks and ran out of time, so UDP was refused at 94% fill. It now uses a stride.
- Each denied crawler spent a tenth of a core on searches that failed. Ten of them on one core made 23% of their connections, and 7% of their
  neighbours', time out. A failed search now costs 20 times as much of the allowance, until the VM gets more ports, and none timed out.

## Reclaiming

A quarantine of `reuse_delay` suffices for TCP. UDP and ICMP still need the rest of the old quarantine, which the probation now covers.

- Wrong guess: that a fixed probation of the UDP timeout would do. A block that had been free for a day then waited 120 s instead of 60, and
  `reassignment-after-revocation` refused 10% of its flows. Each controller now counts from when it saw the block freed.
- On a full pool even `reuse_delay` is too long for a floor. A fenced block cannot misdeliver to its own VM, so it is reissued at once. After a reboot in
  `reboot-on-full-pool`, 0.1.0 refuses 32% of TCP and 36% of UDP, and this version none.
- The new holder of a reissued block knows nothing of the earlier flows, so its release revokes the block. At first that skipped the fence rounds,
  which was safe, but the simulation could no longer tell such a record from a completed fence.

A reissue is a `Grant` of a block that is not free, with a new lease ID and the same owners. A transfer to another host would be the
same record with another `host_id`, from a sealed state instead of the quarantine.

## The free list

A queue would take 4 bytes for each of 3.6 million blocks. A free block's 2-byte slot index was unused, so it holds a 15-bit release order, and a grant
scans one address for the lowest. Only checkpoints store it: in the history it would have added 7 MB to every segment.
