# W01: two CPUs lower a flow's sequence numbers

**Found by** two independent testers, both models. With no fault, 23 of 64 established connections hung for good within 10 s on the
kernel path. Every segment of the server was dropped as `tcp_out_of_window`.

**Cause.** `update_flow` stored the changed words and then committed the control word. Of two CPUs, the one with the earlier segment
overwrote the end with its lower value, lost the commit, and repeated its update on the damaged record. The same race lost a FIN's
end, so the flow never closed, and a delayed CPU could write into the record of the next flow. Nothing corrected a wrong number.

**Fix.**

- Each word is replaced by compare-and-swap from the copy's value (`tracked_words.h`). The words still precede the commit: after it,
  a table move could copy the record without them.
- A repeated attempt sees its own words. That is harmless except for a SYN, whose digest made it look retransmitted, so a SYN that
  loses its commit restores them.
- A verdict without a commit is checked against the control word.
- A wrong number heals. If one number of the VM's segment matches, the other raises the flow's. A server's segment in the window
  that acknowledges up to one window too much passes unrecorded, because the VM retransmits only its first segment. If nothing matches,
  the VM's retransmission, 100 ms later with no valid segment in between, replaces all numbers. Taking the first such segment
  was rejected: a late one of an earlier connection would stop a download, in which the VM sends nothing more.

The other shared words are changed atomically, belong to a claimed record, or are hints (`cursor`, `peak_tuple_count`).

**Cost.** Up to three more compare-and-swaps per TCP segment, on a cache line that the CPU already owns. An attacker who has guessed
the sequence number has about twice as many acceptable acknowledgment numbers; the VM discards those segments.

**Tests.** `SharedFlowTest`, `TcpRecoveryTest`, and `tests/cluster/flows/test_shared_flow.py`. A first version of the last, with
bulk data in both directions from Python, did not show the bug in 8 s; requests with responses of three segments did.
