# W08: a boot clock offset extends the egress permit

**Found by** an independent tester, a model. In a time namespace with a `boottime` offset of one day, a killed agent's host
still sent directly 24 s later, on revoked blocks, and the replies reached another VM.

**Cause.** The agent computed the permit's deadline on its shifted `CLOCK_BOOTTIME`. The program compares it with the kernel's
unshifted clock. Only the `monotonic` offset was checked.

**Fix.** `EgressDriver::read_boot_clock` subtracts the offset. Refusing the fast path, as for a monotonic offset, would also be
safe, but would cost every packet for a value that one function reads. The permit is the programs' only use of that clock.

**Cost.** None.

**Test.** `test_boot_clock_offset_does_not_extend_the_permit` in `tests/cluster/hosts/test_direct_egress.py`.
