# Probing borders

**Problem.** Failover within 300 ms needs a probe about every 100 ms, but an idle agent may use 0.2%
of a core. In a two-host cluster, where an agent also received 40 border echoes a second, it used
0.45%; with 40 hosts, 0.11–0.15%. Continuous fast probing does not fit the budget.

**Design.** Probes follow traffic. A host that sends probes its two borders every 100 ms, in the
same bundle as the data, and leaves a border after 150 ms of silence. An idle host probes once a
second, in the same wake-up as its heartbeat. The cost: a host that ends its idleness within a
second of a border's death can lose its first 150 ms of packets. Health is tracked per socket, so hosts that share a
process share the probes. Borders are stateless, so a false alarm breaks no flow.

**What failed.** The first version probed all borders after any failure, at most every 400 ms, to
find a survivor in one step. With 3,000 agent processes and too little CPU, replies came late, every
agent declared every border silent and scanned again, and the probes alone kept the borders
overloaded: 3.5 million log lines in 60 s. A false alarm is harmless for one agent, not for all.

**Fix.** A probe's sequence number is its send time, so a late reply is distinguishable from a lost
one. Late replies from two borders mean congestion: intervals grow fourfold (failover in 1 s, within
P4) and scans stop. Scans and log lines also have budgets. Without a scan, a host that has no usable
border tries one more with each probe. A unit test requires that borders with 0.2 to 3 s of delay
get no more probes than healthy ones.

## Reply paths

**Problem.** Replies arrive through all 16 borders, and the 14 that a host does not send through were
probed in rotation. A border that lost its path to the host was noticed after up to 4.4 s, or 16.4 s on
an idle host.

| Option | Result |
| --- | --- |
| The border echoes each host to which it has forwarded a reply | Not built. It needs a store per packet in both packet paths, and a second way to choose the relay. |
| Every keepalive probes every border | Not built. Hosts without flows have no reply to lose. |
| **The same, only with a live flow, and skipping borders heard in the last 300 ms** | Chosen. |

The earlier estimate that 16 probes a second would break the idle budget was wrong: it assumed 16
wake-ups, but the probes leave in one system call of the heartbeat's wake-up. With 16 borders an agent
used 0.07-0.08% of a core without flows and 0.14% with one (one 5 s sample on each packet path). The
bound is 300 ms + 1 s + two timeouts of 150 ms + the border's 50 ms tick. With 8 borders, the relay
started 0.99 and 1.26 s after the fault.
