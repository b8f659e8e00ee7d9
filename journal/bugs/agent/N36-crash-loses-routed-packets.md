# N36: a border's crash loses packets to a /16 that has a route

**Found by** an independent tester (a model). 54 to 240 of 6,400 datagrams were lost, until the hosts left the border.
The development cluster's persistent `nat0` hides it.

**Cause.** The program redirects the packets that need the kernel's routing to the TUN device, which disappears with
the daemon that created it.

**Fix.** The daemon makes the device persistent. The development cluster's has always been, so the tests with BIRD
already cover a withdrawal by BFD alone.

**Cost.** `nat0` remains on a machine whose border is stopped for good.

**Test.** `test_crash_loses_no_packet_to_a_prefix_with_a_route`.
