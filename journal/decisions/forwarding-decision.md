# One forwarding decision, and the parts of a VM

**Problem.** Flow tracking was shared between the kernel program and user space, but the checks of source, MTU, identification and refusal were
written twice. A third packet path would have copied them again; an earlier attempt at one had done so in 475 lines, and lacked most later fixes.
`nat::Vm` had about 90 methods, and four classes changed a lease.

## The decision

| Option | Result |
| --- | --- |
| One function for the whole outbound path, with hooks | Not built. The kernel program has five steps of its own between the checks: route, checksum position, ordering, direct egress and the guest's version. Each would be a hook that user space leaves empty. |
| Virtual accessors | BPF has no indirect calls. |
| **Three stages as templates over two small concepts** | Chosen. Each returns an enum, and a path only acts on it. |

The kernel's accessor reads copies of the TTL and DF, because a helper call invalidates packet pointers.

| Measured | Before | After |
| --- | --- | --- |
| Code of the agent's BPF object, bytes | 92,128 | 91,704 |
| Instructions in the translator, `established_packet/40000` (callgrind) | 11.421 billion | 11.415 billion |
| The same, `new_flow/40000` | 30.556 billion | 30.504 billion |

The two instruction counts include the split of `Vm`. The kernel program's time per packet was not measured. `scripts/test-oldest-kernel` loads every
program on Linux 6.1 in about 15 s; before, that check was done by hand.

One behaviour changed: a packet that waits for a port has its source address checked again when it is retried.

## The parts of a VM

`PendingPacketQueue`, `PortSearcher`, `TableSizer` and `MaintenanceScheduler` took their fields with them. `Vm` keeps the decisions that need several
parts, such as whether a waiting packet is refused. `LeaseTable` is the only class with a mutable `Lease`.

The daemon used to assemble a reload's state itself, so the deterministic simulation treated a reload as a crash without a pause. `AgentCore` now
exports and imports it, and the simulation runs that code. There is no message that holds one VM's flows: they stay in the shared table for a crash
and for a reload. A migration to another host needs such a copy, and it was not written without a caller to test it.
