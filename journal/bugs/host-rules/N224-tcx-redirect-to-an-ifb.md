# N224: requests that a tcx program redirected to an IFB opened flows for a TAP's next process

**Found by** a model that read the fix of [N201](N201-nftables-redirect-to-an-ifb.md). With a tcx program in place of the tc filter, the next process on the persistent TAP got the
replies to the IFB's backlog.

**Cause.** The agent looked for redirects in tc filters and nftables chains only.

**Fix.** Any tcx program other than blocknat's counts as a redirect, as a BPF filter does.

**Cost.** A persistent TAP with such a program has no NAT while any IFB of the host is shaped, even if the program never redirects. Linux announces no tcx
attachment, so the agent sees a new program only in its next pass.

**Test.** The `tcx` case of `test_requests_in_an_ifb_open_no_flow_for_the_next_process` fails without the fix.
