# W18: the agent repeats packets of ended flows

**Found by** an independent tester, a model. After a border failed, about 300 answered DNS queries or SYNs of finished connections were
sent again, and the answers reached the sockets that had the tuples by then.

**Cause.** A recorded packet was repeated if its tuple's current flow was unanswered, without a check that it belonged to that flow.

**Fix.** A SYN must have the flow's sequence number. A query's ID must be among the flow's unanswered ones
([W19](W19-dns-port-reused.md)), and the query must not be older than the flow, since some clients always use one ID.

**Cost.** Only five unanswered queries of one socket are repeated.

**Tests.** `UnansweredTest.*Repeated*`, `DnsQueryTest`.
