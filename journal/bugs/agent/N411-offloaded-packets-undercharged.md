# N411: the bandwidth limits charged an offloaded packet as one packet (fixed)

**Found by** an independent review (a model), before any release.

**Symptom.** With `UDP_SEGMENT=1`, a guest delivered over 2 Mbit/s under `max_bandwidth_per_vm=100kbit`.

**Cause.** The kernel programs charged one header for all segments, and took their number from `gso_segs`, which is 0
from a TAP. The agent and `blocknat-vhost` split a packet before they charge it, and were not affected.

**Fix.** `count_wire_packets` derives the number from the payload and the segment size, for the limits and for the VM's
packet counters. The limits charge each segment's headers. So do the VM's byte counters, which billed up to 95% too little (N542).

**Tests.** `test_limit_counts_the_headers_of_every_offloaded_segment`, `test_usage_counts_the_headers_of_every_segment`.
