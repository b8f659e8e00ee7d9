# N142: a TAP's next process sends on its predecessor's flows

**Found by** an independent tester, a model, that replaced the processes on four persistent TAPs under faults. The next process had the
same MAC address, address and port, and sent at once. For 197 of 574 processes a first datagram left from the predecessor's public
port. None of about 100,000 replies reached the wrong process.

**Cause.** The guest watch stopped the program and the agent's replies, but `DeviceManager::receive_packets` translated requests until the next
pass ended the flows. Such a request got no reply.

**Fix.** The agent checks the watch, or without BPF the `TapMonitor`, after each read. If the guest may have changed, it holds the batch and reads no
further. The next pass releases it for the same guest, and otherwise drops it as `interface_closed`. Dropping at once would lose the requests of a guest
whose watch an operator's command has disarmed.

**Cost.** A new process's packets from before that pass are lost. Without BPF, one `epoll_wait` for each batch of requests, not timed.

**Test.** `test_next_process_on_a_persistent_tap_sends_on_no_previous_flow` in `tests/cluster/hosts/test_guest_replacement.py`, which stops the pass
with `strace`.
