# N181: before Linux 6.2, a reload ended a veth's UDP segmentation offload

**Found by** a model, from reading, and confirmed by an independent tester, also a model. After `host reload`, the agent dropped each frame with UDP segments
from a veth or a gateway port as `malformed_offload`, until it opened the interface again.

**Cause.** Only a newly opened port got the lookup of segment sizes that [such a kernel needs](../../measurements/linux-6.1.md), and a reload keeps the ports.

**Fix.** Each update of an interface carries the lookup, also the first one after a reload.

**Limit.** Such frames are still dropped, and counted, between the reload and the first pass over the interfaces.

**Cost.** One function object in each update of a veth or a gateway port, and only before Linux 6.2. The time was not measured.

**Test.** `test_udp_segments_arrive_after_a_reload_before_linux_6_2`. A preloaded library makes `uname` and packet sockets act as on Linux 6.1.
Neither the bug nor the fix was run on that kernel.
