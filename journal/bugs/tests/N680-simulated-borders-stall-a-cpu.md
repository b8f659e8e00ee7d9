# N680: the simulator's borders stalled other tests' CPUs

**Symptom.** Tests failed in CI about once per run, and never the same one twice in a row. One report showed a reply gap of
793 ms with a CPU wait of only 2%.

**Wrong guess.** I blamed the hypervisor: a real-time thread on each CPU woke up 250 to 700 ms late about once a minute, and the reports
showed stolen time. But `/proc/stat` charged those intervals to the kernel, with no steal.

**Cause.** `perf record -a` showed `array_map_alloc` zeroing pages for the whole stall. On a kernel with `preempt=none` that does not yield the CPU. A border with an empty
disk allocates 256 MiB, which took 590 to 690 ms. `blocknat dev` already limited the map, but `sim run --packet-path tap|vhost-user` did not,
and those tests run beside the other scenarios. A border that stalls for 500 ms drops its queue by design.

**Fix.** The simulator sizes the map for its scenario's addresses. `test_tap_path.py::test_border_allocates_no_large_kernel_map` fails without that.

**Method, for the next time.** Freezing a random running thread of the suite for 200 to 700 ms about once a second, on a third of the
usual CPUs, failed 5 or 6 of 1,554 tests per pass. Most of those failures came with CPU waits of 50 to 170%. One was a test's bug: the resolver's
server answered a query that the agent had repeated, instead of the next one.
