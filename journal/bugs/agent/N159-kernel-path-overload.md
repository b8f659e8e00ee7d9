# N159: an overloaded kernel path refuses nothing (open)

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md), and reproduced here with a shaper on the host's underlay. While one VM's new flows saturated it,
another VM's established flow lost 20 of 20 requests. With the shaper alone it lost none.

**Cause.** The queue that overflows is Linux's or the network card's, before or after the program, which cannot see it. Only the daemon's own queues start the load shedder.

**Not fixed.** That tree timed the address probes, and limited the busiest VMs' new flows with a controller. It ended the broken flows, but took stalls for
overload: on machines with steal time it refused up to 2% of a region's connections, and its last version still refused 20% and 50% in two stall tests, which were not traced.
A false refusal without any overload is worse than loss at saturation, so it was not ported. `max_connection_rate_per_vm` bounds one VM's share.

**Cost.** None while it is open: nothing changed.

**Test.** `test_new_flows_that_saturate_the_kernel_path_are_refused`, an expected failure.
