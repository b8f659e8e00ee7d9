# Checking every packet at 1.5 million connections a second

## Problem

The stand-in must judge 11 million packets a second, with 25 million live flows and about 90 million held tuples, on the
machine that also runs the NAT. Recording a history and checking it afterwards would write about 500 MB/s.

## Decisions

- **Each packet carries its flow's identity** (20 bytes, in a TCP option or the payload), so P1 is one comparison at the VM.
- **P2 is checked at the servers.** Borders hash a tuple to one router process, so each process owns its tuples and shares
  nothing. An interval runs from the old flow's send time at the VM to the new flow's receive time at the server, so
  queueing cannot cause a false violation.
- **VMs choose a private port whose table slot is free.** The socket table is then direct-mapped, with no probing, and a
  refusal without a tag is still found by its tuple.
- **The payload is a constant pattern** with precomputed checksum prefixes. One `memcmp` verifies every byte.
- **Servers keep no sequence state**: a reply starts at the number that the request acknowledges.

## Failures and wrong guesses

| What happened | Cause | Change and its effect |
| --- | --- | --- |
| 100 hosts at 20,000/s: 25% failed | A worker read 32 datagrams per step but sent to 100 agents, so its queue only grew. | Drain the socket before each flush: none failed. |
| 10 false `double_bound` reports when borders were killed | A VM's reset passed the agent and was lost in the border, so the server thought the flow live. | Packets carry the planned close time, which bounds liveness from below. |
| A border with 11,128 outbound packets carried no probe | All probe VMs of a host shared one block, and agents select a border by lease. | Each probe has its own gateway. |
| An occupancy bitmap was meant to stay cached while ports were tried | Payload copies evict it; binding took 0.44 cores. | Removed. Arrivals try ports in prefetched rounds. Its gain was not measured alone. |
| Initial sequence numbers with a per-socket offset were planned | With `reuse_delay` below TIME_WAIT, half of all reuses would be dropped by the server. | A plain clock, as in RFC 793. TIME_WAIT therefore rejects only old duplicates. |

The simulator costs 4.2 to 5.5 us per connection, kernel time included.
