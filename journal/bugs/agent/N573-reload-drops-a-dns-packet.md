# N573: a reload can drop one DNS packet (open)

The upgrade test lost one of 62 queries on a busy machine. With 1,000 to 5,000 queries a second in each of four VMs, 3 of 32 upgrades from 0.2.0 lost one, and none of
20 reloads of the current version did. The one loss whose counters were read was in `blocknat_fast_path_dropped_packets_total`.

The probable cause is `handle_changed_port`, which both versions have. If a VM's port changes while the kernel program handles a DNS packet, the program has counted
it already, and drops it so that the daemon does not count it again. The test is unchanged, and should fail for this in under 1% of its runs (extrapolated).
