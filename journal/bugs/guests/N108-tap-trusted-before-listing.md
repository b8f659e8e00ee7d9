# N108: an agent without BPF trusts a TAP that it has not listed yet

**Found by** a model, from one random failure of `test_resumed_agent_without_bpf_delivers_no_queued_reply_to_the_next_process` on a busy
machine. The next process on a persistent TAP received a reply. Delaying the start of `TapMonitor`'s thread repeats that.

**Cause.** `TapMonitor::has_guest` took an unknown interface for one that is no TAP. Until the first listing, which waits for the RTNL
lock, every interface is unknown.

**Fix.** The binding says whether the interface is a guest's TAP, and an unknown one gets no reply.

**Cost.** Without BPF, the first TAP of an agent's process loses replies until that listing.

**Test.** `test_agent_without_bpf_trusts_no_tap_before_it_has_listed_the_links` in `tests/cluster/hosts/test_guest_replacement.py`.
