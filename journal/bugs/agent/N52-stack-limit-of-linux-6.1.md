# N52: the agent's program no longer loaded on Linux 6.1

**Found by** running `fastpath_test` on Debian's 6.1 under QEMU, after the fixes of W01 and W19. The verifier reported a combined stack of over 512 bytes. No release had it.

**Cause.** `update_outbound_flow` had grown from 288 to 384 bytes of stack. Linux 6.1 rounds each frame up to 32 bytes, and newer kernels accept the program.

**Fix.** The copy of the tracked words is in the per-CPU context, and the frame has 288 bytes again. On 6.1, 48 tests of `fastpath_test` pass and the 6 for tcx are skipped;
the differential, concurrency and UDP opening tests were not run there.

**Cost.** The per-CPU context is larger by that copy. The effect on the packet rate was not measured.

**Test.** `tests/architecture/test_bpf_stack.py`, from commit 967fd65, adds up the frames as that kernel does. It computed 576 bytes without the fix.
