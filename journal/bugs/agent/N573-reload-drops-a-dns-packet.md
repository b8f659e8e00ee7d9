# N573: a reload can drop one DNS packet

**Found by** the upgrade test, which lost one of 62 queries on a busy machine. With 1,000 to 5,000 queries a second in each of four VMs, 3 of 32 upgrades from 0.2.0 lost one, and none of
20 reloads of the current version did. The one loss whose counters were read was in `blocknat_fast_path_dropped_packets_total`.

**Causes.** If a VM's port changed while the kernel program or `blocknat-vhost` handled a DNS packet, that dropped the packet, so that the daemon would not count it again.
A log of each change showed why an upgrade changes the port and a reload does not: the successor knows one more kind of host rule (`applied_rules` from 0 to 64), and disabled the port to store that.

**Fix.** `applied_rules` is one byte that a program reads once, so it is now stored while the port is enabled. The inherited program of 0.2.0, which cannot be fixed, therefore sees no change.
After any other change, the current program and `blocknat-vhost` leave a DNS packet to the daemon, like every other packet.

**Cost.** Such a packet counts as if the network had duplicated it. A query's flow then lasts until `udp_timeout`.

**Tests.** `SuccessorThatAppliesMoreRulesDoesNotChangeThePort`, `ChangeOfThePortDuringATranslationDropsNoPacket` with port 53, and `QueryAndAnswerThatAreTrackedTwiceAreForwarded`.
