# Promises under CPU starvation

## Problem

One overloaded run with 3,000 agent processes reported one violation, and its report was not kept. Its other figures
were set-up p50 20 s, p99 equal to the maximum of 27 s, and 0.08% failed. The violation could have been a misdelivery.

## The original violation was the checker's

A tenth of that region on two CPUs gave the same pattern at the first attempt: p50 21 s, p99 29.4 s, maximum 29.5 s,
0.05% failed, and 7 `broken_flows`. The VM process was 29 s behind. It expired all pending connections 13 s after the
scheduled end of the run, which had long passed when it opened the last ones. Those in their handshake counted as failed,
and the few that awaited a first reply counted as broken. The original run cannot be examined, but it ended before any
60 s hold, so no tuple was due for reuse. The 13 s now count from the last opened connection.

## Short timeouts showed a real misdelivery

The next runs had a 2 s UDP timeout, a 1 s reuse delay, few ports and several times the load that their CPUs could carry.
One run each:

| Run | `misdelivered` | `double_bound` | `early_reuse` | Established |
| --- | --- | --- | --- | --- |
| 200 agents on two CPUs, before | 24 | 55 | 117 | 46% |
| After | 0 | 0 | 0 | 78% |
| 150 agents on one CPU, before | 2,173 | 137 | 63 | 36% |
| After | 0 | 0 | 0 | 48% |

**Misdeliveries were the product's.** The daemons discarded their queues after a stall, which they measured as the gap
between two batches. A starved daemon has no long gap: it keeps taking 32 datagrams from a 32 MB buffer that holds many
seconds of traffic. A reply could outlast its flow's timeout and hold there, and reach the tuple's next flow. With the
default timeouts that takes a queue of two minutes.

| Option | Verdict |
| --- | --- |
| Smaller buffers | They bound bytes, not time, and the peak needs them for bursts. |
| A kernel timestamp per datagram | Exact, but it uses the wall clock, costs every packet, and a TUN device has none. |
| Discard a queue whose backlog has lasted 250 ms (`BacklogTimer`) | Chosen. It costs nothing without a backlog. Goodput also rose, since old packets were being retransmitted anyway. |

The socket restarts that timer once it has read the bytes that were queued at its start. It first took the kernel's
overhead per datagram as 256 bytes, where 832 are charged for a small one, and so discarded queues of about 100 ms. With
576, a run with a process per host went from 12,440 retransmissions to none (the borders also gained a CPU).

**`double_bound` and `early_reuse` were the checker's.** Its claim that queueing cannot cause a false violation overlooked
reordering: an old flow's last ACK, delayed in one border, arrived after the next flow's SYN through another, and looked
like a takeover. A packet that arrives after its own flow's end and reuse delay now takes over nothing, and is counted.
This misses a real double binding whose every packet is that late; its replies are still checked.

## What remains

Under several times the possible load, some TCP flows lose six or seven transmissions in a row, and are still in backoff
when the run ends. They count as `broken_flows`, and the test accepts only that case. With 45 s without load at the end,
every flow completed.

The report used to keep the first 20 examples of all kinds together, so broken flows could have hidden a misdelivery.
It now keeps ten per kind, and the log has each one as it happens.
