# Source rules

## Problem

A partner allowlists one address. Every flow to it must leave from that address or be refused, and no other flow may use it. A VM's
ports were one list of ranges, from one pool, and three packet paths open flows on that list. The lease rules and the table layout had to stay.

## Options

Only the last one was built. The others were rejected on reading the code.

| Option | Why not |
| --- | --- |
| A hidden second gateway and VM for each rule | A packet path finds one VM by its interface. Limits, counters, migration and the flow log would all see two. |
| One list of ranges, and the search skips those of the wrong kind | With 1 reserved range among 300, a bounded search misses it. Each probe would read the rules. |
| A window of the list for each rule | `VmState` has no free byte for the windows. Probation and the primary address already order the list, and the verifier of Linux 6.1 has little room left. |
| A floor for each VM in each rule | An address has 1,008 blocks, so a large gateway would need slices in every pool, for VMs that never call the partner. |
| **Reserved ranges are not in the table** | Chosen. |

## Design

- **Controller.** Each rule's addresses are another `Pool`, with an empty floor plan, so the sharing policy, claims, probations and reissues apply
  unchanged. A demand names its pool by the rule's first address, which survives reordering, and a stale one gets nothing.
  A lease does not record its pool: both sides derive that from its address, so a change of the rules moves leases between pools and ends none.
  A sliced lease on a reserved address drains.
- **Agent.** A rule's destinations are one more `RuleKind` in the table of denials. On a match, `open_flow` returns `NeedsPort` before any search,
  which every path already leaves to the agent, or refuses as `agent_down`. `RulePool` then opens the flow. A kernel program cannot use a reserved
  address by mistake, because it never sees such a range.

Three details would have broken the guarantee:

1. The table of rules was rewritten in place, so a kernel program could miss a rule that was shifting. `publish_rules` keeps each remaining rule's index.
2. A socket that reconnects, after a reset or on a live flow, kept its tuple, perhaps from before a change. With source rules it gets a new one.
3. The sweep counted the partner as the VM's busiest destination, which would have leased as many unreserved blocks again. It counts the two kinds apart.

## Cost

Sequential `connect()` times from one guest on the kernel path, on a busy machine: the median of 2,000, in three alternating runs.

| Destination | Median | p99 |
| --- | --- | --- |
| Without a rule, in a gateway with 32 rule destinations | 46, 46, 53 us | 544, 229, 226 us |
| With a rule | 82, 100, 100 us | 767, 704, 554 us |
| With a rule, and no block yet | 1.1 ms (one sample) | |

None of 32,000 connections was refused across 8 reloads. A wrong guess: after about 14,000 connections they took 5 ms each, which looked like a
defect of the reload. The agent's CPU time did not grow with it, and it began at the same count in both runs, which is where the guest has half of its
ephemeral ports in TIME_WAIT toward one server.

The price of the design is that a new flow to a partner needs a running agent, and a VM's first one a controller. A gateway with an
`address_pool` is refused: the leader would have to know which pool is short, and a partner needs fixed addresses anyway.
