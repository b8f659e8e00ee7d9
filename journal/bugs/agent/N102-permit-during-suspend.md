# N102: a border's permit and a witness's contact age stopped during a suspend

**Found by** a model that compared the code with commit 967fd65. With a simulated suspend of 40 s, a border without a
quorum went on forwarding, although a fence may have waited out its permit.

**Cause.** Both used `CLOCK_MONOTONIC`.

**Fix.** The border's core, workers and kernel program, and the witness, use `CLOCK_BOOTTIME`. Timers stay monotonic. So
does the wait for a predecessor's program, which may be from an earlier release.

**Limit.** A hypervisor that hides a pause from all of its guest's clocks remains outside the assumptions. No test
shifts the kernel program's clock.

**Cost.** The program reads a precise clock for each packet instead of a coarse one. That was not measured.

**Tests.** `test_permit_expires_while_the_machine_is_suspended` and `WitnessTest.ContactAgesWhileTheHostIsSuspended`.
