# N202: spare probation blocks hid a VM's UDP demand

**Found by** an independent tester, a model. After a busy host had died, a VM with `max_ports_per_vm: 512` was refused as
`grant_timeout` from its 193rd UDP flow on, with 800 ready blocks free. Without a limit, it was refused for 2 s at each further block.

**Cause.** A demand is a total of blocks. Agent and controller both counted probation blocks toward it, and toward the limit, although UDP cannot use
them. Each grant adds four such blocks per requested one.

**Fix.** `DemandPlanner::add_ready_demand` compares the need of UDP and ICMP with the ready blocks alone, and requests the difference on top of all
blocks on hand. That need is the plan for the busiest destination if that is not TCP, or else one block for the waiting datagrams. The controller is unchanged.

Adding the probation blocks to every demand that is not `tcp_only` was rejected. One waiting datagram would then replace all blocks of a TCP
crawler, and the tuples of a previous holder's peers would request ready blocks, whose spares bring more such tuples.

**Cost.** While the pool has room, a growing UDP VM now takes four spare blocks with each ready one. So does a TCP burst until the next sweep, if a datagram destination was the busiest.

**Tests.** `ProbationTest.UdpGetsReadyBlocksAheadOfNeedBesideSpareBlocks`, `SpareBlocksDoNotCountTowardThePortLimitOfUdp` and
`WaitingDatagramBesideBusierTcpRequestsOneReadyBlock` fail without the fix. `StreamsToSpareBlocksRequestNoReadyBlock` guards against the rejected one.
