# Address pools

## Problem

An operator chose each gateway's addresses by hand, added one only after an alert, and edited four BIRD protocols on every border for
a new prefix.

## State

An address is free while no gateway lists it, so a pool has no allocation state, and the leader's growth is an ordinary change of
the gateway. Assignment, fencing, probation, backups and `blocknat changes` therefore apply unchanged.

| What `addresses` means beside `address_pool` | Result |
| --- | --- |
| The exact list | `addresses: [A]` with a count of 3 would drop two addresses at each `apply`. |
| Forbidden | The output of `get -o yaml` could not be applied, and no existing gateway could adopt a pool. |
| **It only adds** | A repeated request changes nothing. An address leaves by a drain. |

Taking the lowest free address would nearly always take the one that a deleted gateway has just left, which stays `pending`
until its blocks are free. So the leader rates addresses by its lease map.

## When to grow

The sharing policy starts to limit VMs when a fifth of the shared blocks is free, so a gateway grows at a third of all blocks. The
leader checks after the grants of each entry and adds the address to that entry, so no host sees the shortage. Shrinking needs
half of that usage for ten times `reuse_delay`. Blocks that a restore has revoked do not count, or every gateway would grow at once.

Two VMs each opened 10,000 UDP flows a second to one server for 6 s, on a development cluster and a busy machine. The two
gateways alternated, and all three runs of each gave these counts:

| `address_count` | Flows | Refused | Addresses |
| --- | --- | --- | --- |
| 1 | 55,360 | 64,640 | 1 |
| 1-8 | 120,000 | 0 | 5 |

Two addresses would hold those flows. The other three are the agents' 4.5 s of headroom and the free third.

## BIRD

Each prefix needs four static routes that depend on BFD. Kernel routes that BIRD learns would have moved that failover logic, so
the border writes a file that `bird.conf` includes. The file defines a digest, which the border reads back at each poll, so a crash
between the write and `configure` is repaired, and an unchanged BIRD is never reloaded. The file is in `/run`: BIRD cannot read the
border's data directory, and root should not write into BIRD's. A border that has not caught up leaves the file alone.
