# Admission control (N159, N203, N263, N361, N363)

## Problem

Borders at twice their capacity refused nothing. With `scenarios/overload/borders.yaml` at 12,000 and 24,000 connections/s, 26% of the
quiet tenants' connections timed out, and the borders withdrew themselves 41 times. An agent's load shedder refused every VM above its floor of
live flows, quiet ones too, and never reached the kernel program (N159) or a VM's own queue (N203). Commit 967fd65 inferred overload from probe
delay, and refused 20% and 50% in two stall tests.

## Design

One `FlowRateController` per queue finds a limit on each VM's new flows per second. The heaviest VMs reach it first, which is max-min fair
across hosts without any list of VMs. A congested border sets a flag in its probe replies. Agents that know the flag report their highest and
total rate every 50 ms, and get the limit. Nodes of 0.2.0 ignore the flag, and are never sent the new frames. The limit is a token bucket in
the pinned map `vm_limits`, with an expiry time, so it does not outlast an agent.

Only a node's own queues count. A backlog must last 200 ms, in which an interval between two reads counts for at most 40 ms. Refusals start
only if there is a new flow for every 64 packets.

| Not built | Why |
| --- | --- |
| A congestion bit, with AIMD on each host | A host with only quiet VMs would cut its busiest one. |
| A level in the probe reply's six free bits | The border would search 12 octaves blindly, with a delay of 100 ms per step. |
| A border that resets SYNs | It would refuse after 50 ms of backlog, which a stall causes too. A dropped SYN only waits. |

## What each step gained

All on four CPUs of a busy machine, mostly single runs, at four to five times the throttled capacity.

| Step | Result |
| --- | --- |
| First version: backlog of full reads, gaps of 10 ms, bursts of 64 | Borders: 1.3% of the flood timed out, quiet p99 3 s. Hosts: 1,451 broken flows. One read of large bundles took up to 250 ms and looked like a stall. |
| A slow read counts as a backlog, and a repeated SYN needs a token | Borders: no time-out, quiet p99 65 ms. The SYNs dropped at the start had returned after 1, 3 and 7 s, past the limit. |
| Smoothed load, a fast return to the last good limit, and bursts of 4 for heavy VMs | Hosts: time-outs fell from 6.5% to 0. |
| Reads of 1.5 ms count as a backlog | **Rejected.** The quiet median fell from 5.4 to 3.0 ms, but goodput halved, and the limit outlasted the flood. The threshold is 5 ms. |
| No SYN drops once a limit has settled | **No gain**, and removed. The real cause of the remaining 1 to 2% of time-outs: a VM whose SYNs were dropped had no refusals, counted as light, and got bursts. |
| The limit may fall below 16, by 20% per sample | 1,600 VMs at 9 flows/s: time-outs fell from 43% to 0.1% on hosts, and from 13% to 0 on borders. The price is that 1.1% and 0.04% of the connections of VMs at 0.5 flows/s are refused. |

A tester, a model, found that an HTB class for backups counted as a congested link, which refused 88% at one border (N363). A qdisc with
classes is now ignored, and a host's own traffic must be below a VM's for that VM to be a cause.

A flood limit used to double its admitted packets each second until a backlog appeared, which overflowed the socket and lost 2 to 15% of other
addresses' replies (N361). It now probes only below a sixteenth of the rate that last saturated the agent. With an eighth, three runs lost 0, 0 and 0.9%.

Stalls took the limit below the rate of quiet VMs, which now have a limit of their own ([N580](../bugs/agent/N580-stalls-refuse-quiet-vms.md)).

## Targets that are missed (N420)

[The figures](../../docs/performance/overload.md) meet the targets for refusals, time-outs, broken flows and recovery. These remain:

- **Quiet tenants' p99** is 11 to 56 times the unloaded one, against a target of 2. The controller finds the capacity by filling the queue, and
  all VMs share that queue. The throttle also makes one packet cost about 75 us. Queues per VM before the worker would be needed.
  `QueueStaysShortOnceTheLimitHasSettled` expects that failure. The other cases have no test.
- **Goodput** of a host at four times its capacity is 85 to 88%, because a refusal has a cost too.
- **A queue that a node cannot see**, such as a switch's, or the simulator's fabric before a kernel border, starts no limit. Receive drops and
  link speeds of a real NIC were not tested. The rings of vhost-user start none either, although that path enforces every limit.
- A worker that outbound bulk traffic overloads drops at the tail. Only first packets are dropped by sender.

## Cost

Without an overload, the kernel program reads one flag of `vm_limits` per packet, and user space tests one pointer. A host above 1 MB/s with two
active VMs, or above 1,000 flows/s, reads its devices' statistics five times a second on another thread, and so does a busy border.
