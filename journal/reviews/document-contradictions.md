# Contradictions between documents

A reviewer, a model, listed 24 places where two documents disagreed (C1 to C24). Each was compared with the more detailed page or the code.

| Entries | Outcome |
| --- | --- |
| C1, C2 | The short statements omitted `host_timeout` and the packets that need the daemon. They now name both. The gap itself is bug O12. |
| C3, C5 | The runbook, the rules and the changelog now say when a border needs a permit. The gap itself is bug O11. |
| C4, C6, C7, C16 | The pages now agree on what one dead node costs, and on the disks that a cold start needs. |
| C8 to C11 | The floor, the reasons for refusals and the capacity example were stated too simply. The example fell from 39,000 to 33,000 connections. |
| C12, C13 | The RFC table names the DNS exception. The checker's 500 ms is a margin below the NAT's 1 s. |
| C14, C15 | The changelog and the runbook promised more than the detailed pages. |
| C17, C20 | The role table and the OpenAPI text now match the API's prose. Request IDs (W20) had settled the retries. |
| C18 | The deployment guide says that a border's metrics port serves the lease table without authentication. |
| C19 | The code counts a change of `interface` or `next_hop` as a cut; the table had omitted them. |
| C21, C22 | The pages name what a lost state directory costs, and that the agent needs `nft`. |
| C23, C24 | The README gives all three runs. The table limit is given for the measured size of a flow and for full tables. |
