# Where the region's time goes

```sh
bench/region/time_budget.py --hosts-per-process 200
```

The job is all of `scenarios/region/peak.yaml`: 3,000 hosts, 16 borders and 1.51 million offered connections/s, for 30 s after a warm-up of
75 s. It ran on one idle 32-core AMD EPYC virtual machine, in user space with bundled packets. Release 0.2.0 and commit 40b7fee8 (long holds
and the new port choice, no speed work) alternated three times. Cells are measured medians, with the range, unless marked.

| | 0.2.0 | 40b7fee8 | Limit (extrapolated) |
| --- | --- | --- | --- |
| Connections/s established | 822,000 (813,000-921,000) | 780,000 (752,000-843,000) | 2.3 million |
| Time that the 45.3 million offered connections would take at that rate | 55 s | 58 s | 20 s |
| Per NAT core | 48,300 (47,900-54,700) | 45,600 (44,100-49,300) | 95,000 |
| Refused; failed; violations | 46% (39-46%); 0 to 617; 0 | 48% (44-50%); 387 to 1,711; 0 | 0 |
| Set-up p50 | 15 ms (12-15) | 15 ms (14-16) | |
| Set-up p99 | 141 ms (97-1,008) | 1,024 ms (1,008-1,024) | 5 ms is the target |
| Leases at the end | 340,000 (298,000-354,000) | 582,000 (562,000-623,000) | |
| Start, until traffic flows | 8.6 s (7.7-11.9) | 8.3 s (7.7-8.8) | |
| Agent processes: cores; busy share of the median, 90th percentile and busiest one | 12.0; 81%, 92%, 95% | 12.0; 82%, 91%, 92% | |
| An agent's time: user, kernel, run queue, asleep | 70%, 10%, 20%, 0% | 72%, 8%, 20%, 0% | |
| Borders: cores; user, kernel, run queue, asleep | 4.2; 6%, 13%, 9%, 73% | 4.1; 5%, 13%, 9%, 74% | |
| Controllers and etcd: cores | 0.8 | 0.9 | |
| Simulator: cores | 6.4 | 6.3 | |
| The machine: idle; waiting for a disk; stolen | 27%; 0%; 0% | 27%; 0%; 0% | |

**The limit** assumes that all 32 cores are busy, at the cheapest costs that this job has shown: release 0.1.0's 5.8 agent cores, 3.3 border cores
and 5.3 simulator cores at 1.51 million connections/s, doubled for the agents because the prototypes of a faster translator stop near that, plus one
core of control plane. That is 21 cores at the peak, or 2.3 million/s on 32. It is a bound on
this design, not on the hardware: at 12 cache lines of 28 ns per connection, translation alone needs half a core.

**Phases.** The load is open-loop, so no machine finishes before another. The table gives the spread of the agents' busy shares, and the set-up
percentiles, instead. The start was not split by host.

**Why the slow ones were slow.**

- Every agent is saturated and never sleeps, at 15 µs of CPU per established connection, nine tenths of it in user space. It sheds new flows, and
  its queue is the 15 ms median.
- The simulator confines the 15 agent processes to 12 CPUs, so they wait in the run queue for a fifth of the time while 8.6 cores are idle.
  Using those would give about 1.2 million/s (extrapolated) before any change to the translator.
- A p99 of 1 s is a retransmitted SYN: about 1% of the first packets were dropped, not refused. Where was not measured.
- Nothing waits for the control plane or a disk.

**Next.** The machines are busy, so give each less to do: the translator's instructions, cache misses and sweeps first. Then give the agents the
idle cores, and find the queue that drops SYNs.

**What the fixes cost.** 5% of the rate, which is below 0.2.0's range, and 70% more leases. The leases came from the port choice, which has since been
[bounded](../decisions/port-choice.md); the full size has not been run again.
