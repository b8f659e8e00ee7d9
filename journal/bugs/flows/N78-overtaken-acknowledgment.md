# N78: an acknowledgment that a reset overtakes revives the flow

**Found by** CI: `test_exact_reset_ends_the_flow_of_an_upload` failed at random with one flow in state `closing`. With three
clusters on three CPUs, 8 of 4,368 aborted uploads left such a flow. It is a remainder of [W02](W02-rejected-reset.md) and
[N38](N38-crossing-data-revives-flow.md), so neither release has it.

**Cause.** All eight captures show the same order. The server's `close` sends the reset on one CPU, while another still sends the
acknowledgment of the VM's last segment, which arrives 0 to 100 µs later. An acknowledgment of all of the VM's data counted as proof
that the server continues. The server's further resets answer segments from the VM's queue, so none of them was exact.

**Fix.** An acknowledgment is new only beyond that of the reset. One that is not new revives a flow only after a pause of 100 ms, or
as the answer to a retransmission or keepalive. The same rules now apply to a reset of the VM. None of 10,832 uploads left a flow,
on both packet paths.

With borders and agents paused for 0.1 to 0.45 s at random, 2 of 12,256 uploads still left one: a paused border released a copy of data that the
VM had long acknowledged. Such a duplicate no longer revives a flow, and none of 15,472 further uploads in user space left one.

**Wrong guess.** That the VM's queued data had been delayed by 100 ms, which N38's rule took for a retransmission. No capture shows it,
but the machine did stall for that long, so only data that really is retransmitted revives a flow now.

**Cost.** After a forged reset that acknowledges all data, the flow needs one more segment than the peer's last acknowledgment.

**Tests.** `TcpRecoveryTest.OvertakenAcknowledgmentOfAllDataRevivesNoFlow` and the six that follow it.

## The comparison with nftables

Its fault-free run also failed at random. With injected stalls of 0.2 to 1.2 s, only nftables failed, and only the dialog that resets a
connection and reuses its port. The stall causes retransmissions, the client resets them after its new SYN, and conntrack then drops
the new connection. `list_cases` now repeats a dialog that fails through nftables. A failure through blocknat still ends the test.
