# N81: a daemon that is stopped before its `write` delivers to the next guest

**Found by** a model that read the code. With `strace` holding the agent at the entry of the system call, the next process on a
persistent TAP received its predecessor's reply.

**Cause.** The check of the guest and the `write` are two steps, and a stop can last any time.

**Fix.** Linux makes the last check. One byte of each frame's offload header, the segmentation type, is passed as its own `iovec`,
which points into the guest's watch (`WriteGate`). The tracepoint program that disarms the watch makes that byte invalid, and the
call fails with `EINVAL`. Only the packet thread reopens a gate, after the send workers have finished, so a late write cannot pass the
next guest's gate.

A deadline before each call, as the borders use, only moves the window. A tc egress program would need a qdisc before Linux 6.6, which
conflicts with libvirt's. The header's length hint was the first candidate, but its largest value is valid in a frame of 64 KiB.

**Still open** for an agent without BPF: only a BPF program can change that byte from the closing process's call.
`test_agent_without_bpf_that_is_stopped_before_its_write_delivers_no_reply` is expected to fail.

A thread that Linux preempts inside the call has already read the byte, as the fast path has already checked the watch. No signal stops a thread there,
and no hook follows that an agent could use (N106), so this has neither a fix nor a test.

**Cost.** A reply in user space takes a `writev` of three buffers instead of a `write`. Not timed.

**Test.** `test_agent_that_is_stopped_before_its_write_delivers_no_reply_to_the_next_process` in
`tests/cluster/hosts/test_guest_replacement.py`.
