# DNS and ping during a probation

**Problem.** After a restore every block has a probation of at least 10 minutes, and after a reboot in a short pool a VM may have no other block. TCP
worked, but without name resolution that is of little use.

A DNS answer repeats its query's ID and question, and an echo reply its sequence number and payload. So these two need no silence of the previous
holder's peers: the agent keeps a digest of each request for 30 s, and delivers only a packet that has it.

| Option | Result |
| --- | --- |
| Digests in the flow's record, checked by both packet paths | Not built. It needs a parser of DNS names in BPF, has room for five queries, and after a rollback release 0.2.0 would forward such a flow unchecked. |
| Digests in the agent, and no record | Not built. A restart would lose the tuple's hold, and a late answer could reach the next guest. |
| The same with a `Foreign` record | Not built. When the probation ends, every tuple toward the resolver would be unusable for as long again. |
| **The same with a `Held` record** | Chosen. Every release passes its packets to the agent, and keeps its block. |

A packet without a known digest turns the record `Foreign`, as a stray does on a tuple without a record. A DNS tuple is free for the VM's next socket as
soon as its queries have answers, because a duplicate still finds its own socket by its digest. An echo keeps its tuple for `icmp_timeout`, also past the
probation's end: otherwise it would have had two live flows.

**Cost.** These packets take the user-space path, and fail while the agent is down. A reload loses the answers in flight. ICMP errors and DNS answers
without a question are not delivered. A VM has at most 4,096 such tuples, with 128 requests each. Other flows pay nothing.

**Assumption.** The previous holder's late answer to a query with the same tuple, ID and question passes. Rewriting the IDs would make that independent of
the guests' random numbers, but change the payload.

**Checks.** The deterministic simulation and the audit no longer require an ICMP tuple of a revoked block to wait for the old flow's timeout. Their checks
of delivery are unchanged, and the simulation finds a wrong delivery if the comparison of digests is removed. One seed of 1,000 had such an early reuse.
