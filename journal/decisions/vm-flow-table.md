# One flow table per VM, shared with the kernel

## Problem

Release 0.1.0 had a table in the agent and a cache of it in the kernel, and the VMs of a gateway shared blocks. Reserved ports,
exclusions, adoption, floor accounting and the serialized handover all existed to keep those apart. On an average host the kernel
opened 2.6% of the flows, the daemon spent 175 us per connection, a crash ended every flow, and a reload took 575 ms at 500,000 flows
(`bench/agent/flow_targets.py` on the 0.1.0 binaries).

The table has to be flat memory that BPF on Linux 6.1 and the agent can both use, grow and shrink, and survive a writer that is
killed at any instruction.

## Options for the table

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| `BPF_MAP_TYPE_HASH` without preallocation | It grows by itself, but user space needs a system call per lookup, and an earlier prototype gave only 1.4-1.8x of nftables. |
| A BPF arena | It faults pages in lazily, which would end all resizing, but needs Linux 6.9. |
| Records in fixed chunks with separate indexes | Growth moves nothing, but one long flow pins each chunk, so memory never returns, and every lookup has one more map access. |
| Segments of growing size that drain | The same pinning. |
| A lock per VM for opening | A killed agent would leave it held, and mmapable maps cannot have a `bpf_spin_lock`. |
| **Buckets without locks, and a second table while resizing** | Chosen. |

A flow is one cache line, stored by its public tuple in one of two buckets of 16. Claiming the slot is claiming the tuple, so there is
no port bitmap and no record per destination. The private index, the list of open port ranges and the counters per destination hash are
interleaved in the same array, because the inner maps of an array of maps may differ only in their length.

Every change ends with a compare-and-swap of the flow's control word, which holds the time, the state and a version. That one rule gives:

- **Expiry** that fails if a packet has just refreshed the flow.
- **Moving** without a pause: the old record is authoritative until the mover frees it, and a packet that loses the race repeats its
  update on the copy. The first design bumped the version only during a move, and needed an RCU grace period and a second code path.
- **No waiting for running programs.** An opener claims a slot and then checks that its range is still open; the agent closes the range
  and then sweeps. One of them sees the other.

Two CPUs that open the same socket in the same microsecond can make two flows. Both belong to that socket, so this is tolerated.

## Reuse inside a VM

An ended flow's record is its hold, and also remembers where the connection ended. TCP goes through the ports in turn, takes a tuple
without a record if 24 probes find one, and otherwise the oldest ended one. That flow's sequence numbers and timestamps are shifted by
multiples of 65,536, which makes the shift 4 bytes and keeps the record at 64. The distance is 2^24 to 2^28, not the minimum that
TIME_WAIT needs, so that late segments of the old connection fail the window check.

Demand still counts tuples in TIME_WAIT while the pool has room, since middleboxes at the server may dislike quick reuse. Under pressure
it neither grows nor shrinks for them: shrinking would make the pool oscillate around the pressure threshold.

## What the tests found

- **A refusal ended a live flow** (deterministic simulation, 2 of 300 seeds). A SYN waited for a port, its retransmission found one, and
  the waiting copy was then refused. A waiting packet is now checked against the table first.
- **The differential test against nftables** had about 180 of 6,065 cases worse on 0.1.0, and 11 on the first version of this tracker.
  Its author proposed forwarding everything on a known tuple. That was adopted outbound only: inbound, the window check is what lets a
  fenced block carry TCP during its probation. The 11 were a Fast Open SYN on a live flow, a second SYN-ACK after a reset, and a socket
  that reconnects after a reset that the server missed, which must keep its tuple.
- **An outage during the timeout of a removed VM's UDP flow was not credited**, because that record's time lies in the future.
- **A wrong guess:** `-force-attribute=alwaysinline` was taken to respect `noinline`. It does not, so 0.1.0's "global functions" were all
  inlined. High inline thresholds do respect it; the verifier's work for the flow code fell from 18,630 to 4,602 instructions.
- BTF rejects a struct with member functions, hence `[[gnu::nodebug]]` on them.

## Cost

The user-space translator became slower. Single runs of `translator_benchmark` on a machine with a load average near 45:

| | 0.1.0 | First version | Search from the key's own position, tags compared 8 at a time |
| --- | --- | --- | --- |
| Established packet, 40,000 flows | 29 ns | 131-149 ns | 104 ns |
| New flow, 40,000 flows, with the timers that it triggers | 210 ns | 1,734 ns | 1,059 ns |
| Bytes per record | 92 per flow, 15-29 per hold | 223-242 | the same |

A packet now pays for a copy of its flow and three atomic operations, and the profile has no single hot spot. Sweeping every 2 s cost
about 2.2 us per connection, since a closed record is visited 30 times; busy tables are now swept at an eighth of the shortest timeout.

On an idle machine the established packet costs 132 ns against 30, and the simulated region no longer fits ten agent processes. About a
third of the translator's time is in prefetches and first loads of a bucket. Forcing the whole path inline gained nothing. Huge pages
for the heap gained about a fifth in noisy runs, but BPF maps and tmpfs files do not get them, so only the simulator would gain.

## Checkers and immediate reuse

Several checks assumed that a tuple rests for `reuse_delay`, and failed on correct runs.

- The overloaded region reported four `double_bound` violations, without their details. Packet loss alone did not reproduce that. Borders that paused
  for 450 ms did, 791 times: a SYN waited in a paused border while its repeat opened and closed the connection, and arrived after the VM's
  next flow on the tuple. The checker now ignores a VM's packet that was sent before the last one of its current flow on that tuple. That the
  region's four had this cause is an inference.
- The audit blamed a lease that was released in its probation for the flows of the revoked lease before it.
- The audit did not recognize a shifted SYN at the server, and so did not excuse a reply that a flood had dropped.
- With 28 clusters at once, the audit also rejected a SYN-ACK that answered the same VM's previous connection on the tuple, a reissued lease
  whose VM was deleted before the next poll, and the quarantined blocks of a moved address, which have no lease ID.
