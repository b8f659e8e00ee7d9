# W04: a periodic peer outlasted the probation

**Found by** an independent tester, a model. After a host's reboot, a server that sent every 110 s reached the block's next
VM with 341 of 600 datagrams.

**Cause.** The controller shortened a probation by the time that the block had been quarantined or free, down to
`reuse_delay`. Nobody listens to such a block, so that time shows nothing about a peer, and the probation could fall
between two packets. The mark that follows an address to another gateway had the same short length.

**Fix.** A probation lasts the address's longest UDP or ICMP timeout plus `reuse_delay`, and so does the mark. The clock
that computed the credit is gone. The log's format is unchanged, and agents of every release apply the longer value.

**Cost.** A revoked block carries only TCP for 180 s of its next lease, instead of 60 to 120 s. After a restore, UDP and
ICMP therefore resume about 6 minutes later instead of 5. Marks that an earlier release stored for a removed address keep
their length, but last at least as long as the next gateway's own timeouts require.

**Tests.** `VmLeaseTest.FencedBlockServesTcpAfterReuseDelayAndUdpAfterAWholeProbation`, and
`test_periodic_peer_of_a_rebooted_host_reaches_no_other_vm`.

**A scenario relied on the credit.** In `reassignment-after-revocation`, a VM went from idle to 24,000 UDP flows in 2 s, which
needed revoked blocks 1.75 s after their grant. With the whole probation of 3 s, 5.8% of its flows were refused. That is
the fix's cost. The VM now starts at half the rate, and still may have no refusal.
