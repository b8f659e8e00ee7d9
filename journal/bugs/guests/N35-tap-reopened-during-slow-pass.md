# N35: a running agent sends a guest's replies to the next process on its TAP

**Found by** an independent tester, a model. While a neighbor VM stopped, the new process read them for up to 2 s.

**Cause.** Only a pass of the interface thread noticed the close, and the previous pass was waiting for `nft` and a deletion.

**Fix.** None of its own: with the watch of W16, and `TapMonitor` without BPF, no reply depends on a pass.

**Cost.** That of W16.

**Tests.** The `paused` cases of `test_next_process_on_a_persistent_tap_gets_no_reply`, in which no pass runs at all, and
`test_resumed_agent_without_bpf_delivers_no_queued_reply_to_the_next_process`, in `tests/cluster/hosts/test_guest_replacement.py`.
