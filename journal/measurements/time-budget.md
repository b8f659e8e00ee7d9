# Where the region's time goes

The job is all of `scenarios/region/peak.yaml`: 3,000 hosts, 16 borders and 1.51 million offered connections/s, in user space with bundled packets.
[docs/performance.md](../../docs/performance.md#the-region-on-one-machine) has the medians. Each section's runs had a machine of their own, and
figures of different machines cannot be compared.

## The division of the CPUs

These are single runs of 12 s after a warm-up of about 70 s, on two Zen 3 machines. The first run on each, and the next two on the first, had steal time or a slow
first touch of memory. "Control" has the controllers and the background threads of agents and borders. Refusals are those of the measured time, with the main reason over the whole run.

| Agent processes | CPUs: simulator, borders, control | Intervals: border, agent | Connections/s | Refused | Set-up p99 | Observation |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 10, 6, 4 | 1,100, 400 µs | 1,116,000 | 26% `overloaded` | 1.0 s | Agents 98% busy; 6% steal |
| 12 | 10, 8, 2 | 700, 300 µs | 1,149,000 | 24% `overloaded` | 1.0 s | Agents 96% busy; controllers wait for a CPU 74% of the time |
| 15 | 10, 5, 2 | 1,100, 400 µs | 1,124,000 | 26% `overloaded` | 20 ms | Agents 83% busy; borders use 5.1 of 5 CPUs |
| 14 | 8, 8, 2 | 800, 400 µs | 1,507,000 | 0.2% `overloaded` | 7.7 ms | 2.4 million `control_plane_down` in all |
| 10 | 10, 8, 4 | 1,100, 400 µs | 1,252,000 | 17% `overloaded` | 1.0 s | Agents 99% busy; no steal |
| 14 | 10, 6, 2 | 900, 500 µs | 1,438,000 | 4.8% `overloaded` | 50 ms | Borders use 5.8 of 6 CPUs |
| *With [N501](../bugs/agent/N501-admission-control-sustains-overload.md) fixed, and each border on one CPU:* | | | | | | |
| 14 | 8, 7, 3 | 800, 400 µs | 1,490,000 and 1,310,000 | 1.3% and 13% `overloaded` | 39 and 41 ms | Three borders on some CPUs |
| 14 | 8, 6, 4 | 900, 400 µs | 1,213,000 | 20% `overloaded` | 23 ms | The same; agents 77% busy |
| 14 | 8, 7, 3 | 900, 400 µs | 1,293,000 | 14% `overloaded` | 9.3 ms | The same, with their background threads |
| 14 | 8, 8, 2 | 800, 400 µs | 1,473,000 | 2.5% `overloaded` | 20 ms | Each border's background threads on its CPU |
| 14 | 8, 8, 2 | 800, 400 µs | 1,510,000 | 0 | 7.9 ms | Those threads on any border or control CPU; 406,000 `control_plane_down` in the warm-up |

The refusals were therefore admission control at work, and not a lack of ports. Ten agent processes cannot carry the peak, which probably explains the collapse of 1200343c below, with N501. Where
the agents had spare time and the borders shared fewer than eight CPUs, the limit most likely came from a border, since one congested border limits every VM.

Commit 2f159ae5 has the last layout, lets the controllers use the borders' CPUs too, and requests a short scheduler slice for the borders' workers. Just before its rebase it gave a p99 of
6.3, 6.4 and 5.9 ms on a third machine, with no `control_plane_down`, and 327,000, 978,000 and 6,000 refusals in the warm-up. Those two changes and N501 were not timed apart.
Its cores were 10.3 for agents, 5.8 for borders and 1.2 for the control plane, against 6.3, 3.2 and 0.6 for 0.1.0.

In a twelfth of the region, about 70% of the samples in `translate_outbound` followed a prefetch instruction, which suggests page walks: a packet touches about nine pages of a process
with 250 hosts. Packing the hosts' and VMs' objects was not tried, since a deployed agent has one host. The borders' probers used 0.7 cores at 1% of the load.

## Commit fa8d80bf against 04b62d61

```sh
bench/region/time_budget.py --warmup 70 --duration 15 --hosts-per-process 250 \
    --border-argument=--batch-interval=700us --agent-argument=--batch-interval=300us
```

The commits alternated on one otherwise idle 32-core AMD EPYC virtual machine with 32 MB of L3. Both used the script of fa8d80bf, with `--build`
for their own programs. The rows are all runs, in order. No connection failed, and steal time was at most 1%.

| Commit | Connections/s | Per NAT core | Live, millions | Refused | Set-up p50; p99; p99.9 | Agents' cores | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 04b62d61 | 1,351,000 | 70,400 | 22.6 | 10.5% | 9.7 ms; 1.1 s; 3.1 s | 12.3 | 190 `double_bound` |
| fa8d80bf | 1,502,000 | 84,100 | 24.8 | 0.5% | 3.6 ms; 12 ms; 1.0 s | 10.6 | 0 |
| 04b62d61 | 1,418,000 | 75,100 | 24.6 | 6.1% | 8.6 ms; 1.1 s; 3.1 s | 11.8 | 0 |
| fa8d80bf | 1,510,000 | 83,100 | 25.2 | 0 | 4.0 ms; 10 ms; 15 ms | 10.8 | 0 |
| 04b62d61 | 1,497,000 | 81,000 | 25.0 | 0.9% | 4.6 ms; 49 ms; 1.0 s | 11.3 | 0 |
| fa8d80bf | 1,479,000 | 82,000 | 24.9 | 2.0% | 3.6 ms; 29 ms; 1.0 s | 10.8 | 0 |

**The later commit is not slower with these settings.** Its median rate is 6% higher, with overlapping ranges and a ceiling at the offered rate.
Its median per NAT core is 11% higher, but 04b62d61 improved with each run, and the last pair differs by only 1%. One run carried the peak
without a refusal, and none met the set-up p99 of 5 ms. Cells below are medians.

| | fa8d80bf | 04b62d61 |
| --- | --- | --- |
| 12 agent processes: cores; µs per established connection | 10.8; 7.2 | 11.8; 8.3 |
| An agent's time: user, kernel, run queue, asleep | 67%, 23%, 0%, 10% | 79%, 18%, 0%, 3% |
| Borders: cores; user, kernel, run queue, asleep | 6.0; 8%, 22%, 34%, 37% | 5.8; 8%, 20%, 31%, 42% |
| Controllers and etcd: cores | 1.2 | 1.2 |
| Simulator: cores | 8.0 | 7.8 |
| The machine: idle | 18% | 16% |

### An agent's profile

`perf record -F 999 -p PID -- sleep 5` took 4,832 samples of the agent process with the most CPU time, starting 8 s before the end of the warm-up
in the second run of fa8d80bf. Shares include inlined functions and exclude other callees. These 15 symbols have 59% of the samples.

| Symbol | Share |
| --- | --- |
| `nat::translate_outbound` | 15.4% |
| `nat::translate_inbound` | 8.6% |
| `_copy_from_iter` (kernel) | 4.6% |
| `nat::open_flow` for TCP | 4.2% |
| `nat::Sweep::sweep_buckets` | 4.1% |
| `_copy_to_iter` (kernel) | 3.3% |
| `nat::translate_known_packet`, direction 0 | 3.2% |
| `agent::AgentCore::identify_senders` | 2.7% |
| `_raw_spin_unlock_irq` (kernel) | 2.0% |
| `nat::translate_known_packet`, direction 1 | 1.9% |
| `nat::free_moved_record` | 1.9% |
| `nat::NewFlowPrefetcher::prefetch_tuple` | 1.9% |
| `nat::NewFlowPrefetcher::prefetch_range` | 1.8% |
| `agent::AgentCore::read_tunnel_datagram` | 1.6% |
| `__memmove_avx_unaligned_erms` | 1.5% |

### Violations

All 190 violations of the first run of 04b62d61 were `double_bound`, and the script prints only the first. In it, a UDP socket took the tuple of another
socket **of the same VM**, whose flow had been idle for 36.6 s of its timeout of 120 s.

That matches [documented behavior](../../docs/flows.md): a VM that is out of ports reuses the port of its own short or unanswered UDP flow after 30 s
(`kMinEvictionAgeMs`). The checker [lacked that rule](../bugs/tests/N500-checker-ignores-evictions.md).

## Commit 1200343c

With 300 hosts per process and the default intervals, it alternated three times with release 0.1.0 on one otherwise idle 32-core AMD EPYC virtual machine, for 30 s after a warm-up of 75 s. That machine was slow:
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

The second run, with 3% of steal time, reported 69 violations. **Their kind was not recorded**, and the script now prints it. The other three runs had none.
Before these changes, release 0.2.0 established 822,000/s and commit 40b7fee8 780,000/s, with 200 hosts per process on a third machine.

[region-packet-path.md](../decisions/region-packet-path.md) has the roofline and each change's gain.
