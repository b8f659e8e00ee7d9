# N571: a preempted reader counted as overloaded

**Symptom.** On a machine with a load average of 150, each user-space audit run refused up to 1,772 flows of quiet VMs, below their floors.

**Cause.** Consecutive reads of over 5 ms count as a backlog, because one read of bundles can empty the queue and still take long. A read in which the thread is
preempted is as slow, although it has a few packets, and refusals do not shorten it. A hypervisor with busy guests does that to its agent.

**Fix.** After a slow read, the agent and the border subtract their thread's wait in the run queue. A queue that stays full counts as before.

**Measured** with the audit's traffic on two CPUs beside six busy processes, two alternating runs each: 278 and 726 refusals as `overloaded` before, and 0 and 425 after;
6 and 17 of them below a floor before, and 0 and 1 after. The daemons were stalled for 80% of that time, so the rest may be a real overload.

**What did not show it.** With 800 connections/s beside six busy processes per CPU, neither version refused. With 3,000 beside four, both did, from 314 to 18,951
of 72,237 in no order.
