# N39: identification ports drain the pool

**Found by** a tester, a model, in the fix of [W10](W10-segment-identifications.md). Commit 3ece287 does not have it. 62 VMs with
one UDP flow each, without DF, leased 53,632 ports of their address. Over half of a neighbor's 5,000 flows were refused as
`pool_exhausted`, and the refusals continued for the 100 s of the observation.

**Cause.** A VM asks for 1,024 ports after 16 packets that may be fragmented, until the pool is under pressure. Each of those blocks is
then held for `reuse_delay`.

**Fix.** Only TCP without DF asks for the 1,024 ports. UDP has a checksum, and asks for more ports only when it is fragmented by the VM or the agent.

**Cost.** Datagrams that only a router fragments use the VM's existing ports, so more of them are spliced and then discarded by the receiver's checksum than through nftables.

**Test.** `test_identification_ports_leave_the_pool_to_a_vm_with_connections`.
