# N613: a relay moved a host's outbound packets to user space

**Symptom.** With 3,000 hosts at 755,000 connections/s, one border dropped 23,000 to 44,000 packets a second for 30 s. 1,256 flows lost eight transmissions in a row and counted as broken.

**Cause.** The border answered probes late once, so 300 hosts asked for a relay. The kernel program then knew nothing of them, although only their replies need the daemon.
They heard the border again and sent it 140,000 packets a second during the relay's 3 s. That delayed the next answers, and renewed the relays.

**Fix.** A relayed host keeps its entry without a next hop, like one whose neighbor is unresolved. In the next run, borders with 140 to 320 relayed hosts had no outbound packets in user space.

**Test.** `BorderXdpTest.ForwardsTheRequestsOfARelayedHostAndItsRepliesAfterTheRelay`.
