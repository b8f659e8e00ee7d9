# Zones in the simulator

## Problem

A zone's loss could be written only as lists of hosts, borders and controllers. Each failed host then got its own process, which starved the packed survivors, a partition also
cut the zone's nodes from each other, and the report mixed the survivors with the failed zone.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Which zone has the leader? | `with_leader` swaps the leader for the zone's controller. | Choosing the zone during the run: every checker derives the hosts' outages from the plan. |
| How is a zone cut off? | Its nodes drop the prefixes that cover all other nodes. | A rule per address: the limit is 200, searched for each datagram. |
| How does it die at once? | SIGSTOP for all, and then SIGKILL for each. | SIGKILL in turn: the launcher waits for each exit. |
| When does an evacuated VM work? | It attempts each class every 500 ms. | Its Poisson arrivals: 3 s apart in a full pool. |
| Which worker has it? | That of its new host, so that it can open its TAP on another machine. | Its predecessor's. |

The fence command is off in such runs, because it would do the operator's work.

## What the first runs showed

- A zone of 2 of 6 hosts was revoked during a partition, and lost its flows. A cut-off zone's borders attracted replies every few seconds. Both were bugs of the product.
- 188 of 296 evacuated VMs never got DNS. The simulator's queries had no question, so no probation admitted them.
- With a question, the checker reported 3 double bindings: a verified DNS tuple is reused as soon as it is answered. It cannot see a probation, so it now allows that in a gateway after
  a fault of one of its VMs.
- It reported 199 early reuses by evacuated VMs that took over their own blocks. It now allows that, except for UDP tuples.
