# N184: a VM with 64,512 ports was refused while about 100 were free

**Found by** a model, from a tester's lead. Of 64,500 UDP flows to one server, opened at about 4,000 a second, 92 were refused as `pool_exhausted`.

**Cause.** The search for one of k free ports out of N probes N/k of them. The budget for searches had a burst of 100,000 probes for any N, and without a budget
no search ran.

**Fix.** If the count of live flows shows that a port is free, the burst grows by 36 probes per port. That alone still lost 7 flows: with one stride for all
searches, the used ports formed long runs. The stride of UDP and ICMP now varies.

**Cost.** The sustained share of a CPU is the same. A burst can be 2.4 million probes, spread over its connections.

**Left.** Without `max_ports_per_vm`, the count includes the VM's other destinations, so a VM with more live flows than ports keeps the small burst. A VM that
stays within 100 ports of full can open about 1,500 connections a second.

**Test.** `LimitTest.BurstOfConnectionsUsesEveryPortOfAnAddress`.
