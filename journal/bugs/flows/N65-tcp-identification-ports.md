# N65: TCP without DF still drains the pool (remainder of N39)

**Found by** a tester, a model. 62 VMs on one address each write 3,000 bytes a second on one TCP connection without DF
(1,000 bytes suffice in user space). A neighbor opens 5,000 UDP flows. The pool has 52,608 leased ports, and 1,672 of
the 5,000 flows are refused as `pool_exhausted`, on both packet paths.

**In 3ece287?** No: 4,032 leased ports, and no refusal.

**Cause.** `plan_demand` asks for 1,024 ports after a single such segment that the agent handles, until the pool is
under pressure. docs/flows.md states the request, but not that neighbors are refused for it.

**Fix.** A VM asks for 256 ports at first, and for 1,024 only once it has recently used that many identifications.

**Cost.** W10's reproducer then has 0 to 2 splices per run (three runs), all caught by the checksum, where it had none.

**Test.** `test_slow_connections_without_df_leave_the_pool_to_a_vm_with_connections`.
