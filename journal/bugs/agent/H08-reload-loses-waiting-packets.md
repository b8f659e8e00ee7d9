# H08: a reload drops the packets that wait for a port

**Found by** an independent tester (a model). Up to 237 of 300 UDP requests got neither a reply nor a refusal.

**Cause.** The packets are in the heap of the process, which the reload replaces.

**Fix.** After its check, a reload waits until no packet is pending, for at most 1 s, and refuses those that remain. Partly reassembled
datagrams are also in the heap, and count as pending for their first 100 ms.

**Cost.** A reload can start 1 s later. If packets keep waiting for that long, the last ones are refused as
`grant_timeout`. A datagram whose fragments are further apart, or that is incomplete after that second, is still lost.

**Tests.** `test_reload_sends_or_refuses_the_packets_that_wait_for_a_port`,
`HandoverTest.FlushRefusesThePacketsThatWaitForAPort`, `HandoverTest.FragmentIsPendingWhileTheRestOfItsDatagramMayBeInFlight`.
