# N580: stalls during a flood refused quiet VMs

**Symptom.** `test_overload_is_refused_and_ends_with_its_cause[borders]` twice refused 1 to 5 connections of VMs that open up to 6 per second.

**Cause.** A trace of the controller showed a limit of 4 to 8, where the fair share was 35.

- The replies and retransmissions of the flows from before the limit kept the queue full for over a second, and a stall prolongs that. The limit kept falling.
  Nothing checked the documented condition for a limit below 16, that light VMs are the cause.
- Every later stall set the limit to return to below the current one, and restarted the slow increase, although the reader was mostly idle.
- One brief backlog cut a limit that no VM was near to the highest rate, so a limit could outlast its flood.

**Fix.**

- Light VMs have their own limit of 16 with a burst of 32. It falls only during a lasting backlog in which they open most of the flows, or the other limit is 1.
  A VM is heavy once it has exceeded that or was refused. SYNs that its agent has dropped count too.
- A backlog that is not lasting is ignored if the reader was idle for 40% of the time before it, or if no VM is near the limit. An idle reader's limit rises faster.
- An agent keeps the SYNs of light VMs after any delay while they are at most an eighth of all. An expired queue counts as loss, where it had counted as draining.
- A limit ends only after no VM was near it for a second. Before, a stall of the senders ended it, and the flood then started anew.
- An agent with a limit refuses late SYNs, and drops them only if its queue is about to expire. The SYNs of a stall were dropped together and returned together, up to 7 s later,
  when they overloaded an agent without a limit. At first this change was a loss, because heavy VMs whose SYNs had been dropped still counted as light.

**Tried without a gain**, on throttled agents, 14 to 20 runs each: a first limit of a quarter,
and counting the time of a tunnel read toward the delay of the SYNs.

**Measured** with 4 to 7 clusters on four CPUs of a busy machine. One random process was stopped for 50 to 400 ms about every 0.6 s, and a quarter of them for 5 to 40 ms about every 70 ms.

| Failed runs of the test | Before | After |
| --- | --- | --- |
| Borders | 5 of 8 | 0 of 42 |
| Hosts | 4 of 20 | 2 of 42 |

No quiet connection was refused afterward. The two failures refused 2 and 4 connections of the heavy VMs 4 s after their flood, probably because its retransmitted SYNs still arrived.
With stalls of at most 200 ms about once a second, the hosts passed 42 of 42.
