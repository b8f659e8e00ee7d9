# N20: the start of a router outage counted toward idle timeouts

**Found by** an independent tester, a model. With `tcp_established_timeout: 10s` and a server that sent every 8 s, a router
outage of 12 s reset 16 of 32 connections.

**Cause.** An outage is credited only after the second lost probe, up to 7 s after its start. Datagram holds waited for
that, and idle timeouts did not.

**Fix.** An established TCP connection ages only as far as the last returned probe. A short `tcp_established_timeout` now
shortens the probe interval, as `reuse_delay` does.

**Left.** A UDP or ICMP flow, or a TCP flow that is opening or closing, can still end up to 7 s early in an outage. No reply
reaches another VM, because a datagram's hold gets the credit. Making those wait too would delay a VM's reuse of its own
ports by up to 5 s.

**Cost.** An idle connection is reset up to 5 s later.

**Test.** `OutageTest.ConnectionIsNotResetBeforeAnOutageIsDetected`.
