# N141: a border's restart ended a detected outage if the VMs had stopped sending

**Found by** an independent tester, a model, in the fix of [N99](N99-upstream-outage-forgotten.md). After the borders had
restarted during an outage beyond the router, a host released its blocks, and another VM received 744 packets of its streams.

**Cause.** The successor knew of the steady traffic, but counted the unanswered packets from zero.

**Fix.** The empty file `uplink-outage` in the data directory passes the suspicion on. The next packet from the internet ends it.

The file is written after 1 s without a reception, although the suspicion needs 3 s. Any earlier, ordinary traffic would keep writing and removing it.

**Limit.** A border that restarts within that second, or before it has sent 100 packets, needs 100 more. Its successor cannot tell that from a region that sent nothing, short of a
write to the disk for each packet.

**Cost.** One durable write when a border stops receiving while it sends, and a removal when it receives again; their time was not measured. A restart
no longer ends a false suspicion.

**Tests.** `PredecessorsSuspicionLastsUntilTheNextReception`, `ExpectsAnOutageBeforeTheUplinkIsIdle` and
`test_border_restarts_during_an_outage_beyond_the_router[False-keep]`.
