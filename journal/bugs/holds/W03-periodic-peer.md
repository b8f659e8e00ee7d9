# W03: a periodic UDP peer reached another VM

**Found by** two independent testers, both models. With default settings and no fault, a server that sent every 75 s
reached another tenant's VM with 72 of 2,000 datagrams.

**Cause.** A hold starts one idle timeout after the flow's last packet, but a packet on the held tuple moved that start
to its own time. From then on the peer could pause for only `reuse_delay`. Three unit tests asserted that bound, and every
stream in the simulation and the audit had a shorter period.

**Fix.** Such a packet moves the start one idle timeout into the future (`restart_datagram_hold`). Two other places lost
the same lead, and now use that function: a failed reuse of a held tuple, and a claim whose writer died.

**Cost.** A UDP tuple whose peer answers after the flow's end is held for 180 s after that packet instead of 60 s (ICMP:
120 s). Its own VM can still reuse it at once. TCP is unchanged.

**Tests.** `PeriodicPeerTest`, and `test_periodic_peer_keeps_the_block_of_a_deleted_vm`.
