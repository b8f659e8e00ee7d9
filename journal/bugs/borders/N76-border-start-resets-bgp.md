# N76: a border's start stalled a CPU, and BFD reset other borders' BGP sessions

**Found by** CI. `test_drained_border_gets_traffic_only_when_no_other_is_left` failed once with a reply gap of 2.010 s.

**Cause.** The gap has two modes. It was 27 to 121 ms in 46 runs, and is about 2 s if BFD resets the session of the last
border: 1 s of BIRD's `error wait time`, and 1 s of `connect delay time`. BFD had 75 ms. A real-time probe on four CPUs
saw 62 stalls above 100 ms in 66 s, of up to 280 ms, each while a border of some cluster started. The creation of the
64 MiB `lease_slots` map took 200 ms in the kernel, which does not yield in it under `preempt=none`. The router's BIRD
lost sessions in 2 of those clusters, before the measurement.

**Fix.** A development cluster allocates 4 MiB. Installed borders and large flow tables still stall a CPU, so the
manual now gives 100 ms as the BFD interval on virtual machines. The tests' router had 100 ms for a while, which
loosened them, and has 15 ms again. The tests that limit a reply gap are `exclusive`, because other tests' borders still
allocate the large map. The limit of 2 s is unchanged.

At 15 ms, 179 of 180 tests with BIRD passed, at load averages of up to 2,000. In the other, `ip route flush` failed
with "No such process", probably because BIRD had just withdrawn a route. That test now repeats the command.
An independent checker, a model, then stopped the router's BIRD for 200 ms at the start of a test. The test of a border's
ICMP errors lost its only probe, and passed at 100 ms or without the stop. The tests with that probe are `exclusive` too.

**Wrong guesses.** `uplink_down` just after the start is the fixture's removal of the static default route. Touching and
freeing 80 MiB before the allocation left 81 to 192 ms. N33 is unrelated.

**What remains.** A route change waits for the kernel's routing lock, which all namespaces share: 0.8 s once, at a load
average above 50.

**Cost.** A development border serves 260 addresses in the kernel. At 100 ms, a router withdraws a dead border after 0.5 s.

**Test.** `test_border_allocates_no_large_kernel_map`.
