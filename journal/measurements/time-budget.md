# Where the region's time goes

```sh
bench/region/time_budget.py --hosts-per-process 300
```

The job is all of `scenarios/region/peak.yaml`: 3,000 hosts, 16 borders and 1.51 million offered connections/s, in user space with bundled packets.
[docs/performance.md](../../docs/performance.md#the-region-on-one-machine) has the rates. **No run carried the peak**, and the two machines disagree.

## Commit 1200343c

It alternated three times with release 0.1.0 on one otherwise idle 32-core AMD EPYC virtual machine, for 30 s after a warm-up of 75 s. That machine was slow:
0.1.0 needed 9.6 agent cores where it needs 5.8 on others, and refused connections too. Cells are measured medians.

| | 1200343c | 0.1.0 |
| --- | --- | --- |
| Agents: cores; µs per established connection | 10.0; 11.7 | 9.6; 6.5 |
| An agent's time: user, kernel, run queue, asleep | 86%, 14%, 0%, 0% | |
| Borders: cores; user, kernel, run queue, asleep | 4.9; 7%, 14%, 9%, 70% | 4.9 |
| Controllers and etcd: cores | 1.5 | 1.0 |
| Simulator: cores | 7.7 | 8.1 |
| The machine: idle; stolen | 24%; 0% | |
| Set-up p50 | 62 ms | 17 ms |
| Leases | 306,000 | 478,000 |

Batch intervals of 600 µs on the borders and 300 µs on the agents gave 880,000 connections/s (825,000-917,000), for 0.5 more border cores.

## Commit 04b62d61, with the hosts' timers interleaved

This earlier commit has neither admission control nor the later half of the translator's changes. It ran on another machine of the same kind, without 0.1.0 beside it.
Each row is one run of 12 s after a warm-up of 70 s.

| Hosts per process | Intervals: border, agent | Connections/s | Per NAT core | Refused | Set-up p99 | Agents: cores; run queue |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 1,100, 400 µs | 1,393,000 | 89,100 | 7.5% | 3.1 s | 9.9; 0% |
| 250 | 1,100, 400 µs | 1,344,000 | 70,100 | 11% | 1.1 s | 12.5; 0% |
| 250 | 700, 300 µs | 1,491,000 | 78,000 | 1.3% | 65 ms | 12.0; 0% |
| 200, sharing the borders' CPUs | 700, 400 µs | 1,421,000 | 81,700 | 6.3% | 1.1 s | 11.0; 25% |

The second run, with 3% of steal time, reported 69 violations. **Their kind was not recorded**, and the script now prints it. No other run had any.
Before these changes, release 0.2.0 established 822,000/s and commit 40b7fee8 780,000/s, with 200 hosts per process on a third machine.

## Why the later commit was slower is not known

The agents are the limit in every run, and nothing waits for a disk or the control plane. The earlier commit's profile at full size was mostly cache misses in
the translator's prefetch stages and lookups, with a sixth in the kernel. The later commit has none at full size.

- On a busy Intel machine with 300 MB of L3, a tenth of the region got cheaper between the two commits: from 5.6 µs per connection to between 2.8 and 4.1.
- A machine that is 1.6 times slower, as 0.1.0's cost suggests, would take 1,393,000 to about 870,000. That fits, but only if the translator's later gains vanish with 32 MB of L3
  or are spent in overload.
- Overload has costs of its own. Admission control walks every VM's counters and limits, which was about a tenth of a starved agent's time, and each dropped SYN returns three times.

**Next.** Run both commits on one machine, profile the later one at full size, and try 250 hosts per process, since a quarter of the machine is idle.
[region-packet-path.md](../decisions/region-packet-path.md) has the roofline and each change's gain.
