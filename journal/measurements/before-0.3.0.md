# Figures from before 0.3.0

These sections left the manual when release 0.3.0 was measured. A figure describes commit 3ece287 unless its section names another version. The translator's "Now" and
the sections on zones, migration and XDP are from the development of 0.3.0.

## Performance

### The region on one machine

```sh
blocknat sim run scenarios/region/peak.yaml    # 0.1.0: --hosts-per-process 300
```

Each version ran three times with its own simulator, alternately, on an idle 32-core AMD EPYC (Zen 3) virtual machine. Cells are medians with the range.

| Version | Established/s | Live | Refused or failed | Set-up p99 | Per NAT core |
| --- | --- | --- | --- | --- | --- |
| 2f159ae5 | 1,510,000 | 25.4 million | 0 | 6.3 ms (5.9-6.4) | 86,800 (86,700-91,400) |
| 0.1.0 | 1,510,000 | 25.4 million | 0 | 4.3 ms (4.2-4.3) | 149,900 (145,000-150,100) |

No run had a violation. **The targets of a set-up p99 of 5 ms and 1.2 times 0.1.0's rate per core are missed.** In the warm-up, which starts at the full rate with empty
tables, 2f159ae5 refused up to 0.9%, and 0.1.0 nothing. Shared memory is worth 7 to 13% of 0.1.0's rate per core.

### The loss of a zone

`scenarios/region/zone-loss.yaml` kills a third of that region and the leader for 40 s. These are single runs on the same machine.

| | At the peak | `--rate-scale 0.6 --hosts-per-process 250 --vm-workers 4 --internet-workers 4` |
| --- | --- | --- |
| Survivors: refused; broken; bytes across zones | **4.4%**; 0; 0 | 0; 0; 0 |
| Their reply gap | 169 ms | 96 ms |
| Their set-up p99: in the first second; in the rest of the outage | 1.0 s; 3.9 to 5.6 ms | 1.0 s; 3.5 to 3.7 ms |
| The same after the zone returns | **Up to 1.1 s for 10 s** | Up to 10 ms for 3 s |
| The returning borders converge; its hosts get replies | 2.0 s; **4.7 s** | 0.7 s; 2.3 s |

At the peak the machine has no spare capacity, and most refusals were `overloaded`. In the other run, 318,000 connections of the failed zone were refused as `grant_timeout`.

In `zone-evacuation.yaml`, on four busy CPUs, every evacuated VM of a pool whose floors take 90% had TCP and DNS after 42 s, or after 1.7 s with `confirm_down`. No survivor was refused.

### One host and one border

These figures are of commit 04b62d61 on the kernel path, on an idle 32-core AMD EPYC virtual machine.

| Measure | blocknat | nftables | Method |
| --- | --- | --- | --- |
| Efficiency of one hypervisor on 4 cores, with one VM | 89% (89-101%) | 92% (81-98%) | `bench/nftables/run --workloads scaling` |
| Efficiency of one border on 8 cores | 91% (91-100%) | 92% (80-95%) | The same |
| A host's CPU per connection at 500/s, with TAP guests | 210 and 224 µs | 187 and 190 µs | `scenarios/speed/busy-host.yaml` with `--packet-path tap --rate-scale 0.04167`, twice |

## API and CLI performance

```sh
scripts/build && bench/api/api_benchmark.py    # about 90 s and 10 cores
```

The benchmark runs the whole region on one idle 32-core AMD EPYC virtual machine: 3 controllers, 16 borders,
3,000 hosts (500 per process), 60,192 VMs, 480,192 leases and 20,000 new connections/s. Each of three runs
times each command three times (the restore once), process start and TLS included.

| Command | Target | Range of the runs' medians | Worst |
| --- | --- | --- | --- |
| `status`, `describe vm`, `diagnose vm`, `flows VM`, `delete vm --dry-run` | 1 s | 24-36 ms | 68 ms |
| `get gateways`, `get hosts`, `get leases --gateway` | 1 s | 31-55 ms | 57 ms |
| `top`, `changes`, `lookup` | 1 s | 61-93 ms | 141 ms |
| `lookup --at`, with under a minute of history | 1 s | 124-179 ms | 199 ms |
| `get vms`, as a table, JSON or YAML | 1 s | 0.33-0.48 s | 0.50 s |
| `get leases`, all 49 pages | 1 s | 0.52-0.54 s | 0.58 s |
| `get leases -o json` | 1 s | 0.75-0.81 s | 0.87 s |
| `apply --wait` of a YAML file with 60,192 new VMs | 5 s | 2.8-2.9 s | 3.1 s |
| The same file again | | 1.1-1.2 s | 1.4 s |
| `backup save`, `verify`, and `restore` until the cold start begins; 566,000 leases | 1 s | 0.34-0.54 s | 0.55 s |

### From a VM's creation to its first packet

The benchmark creates 200 VMs a second for 20 s, open loop, through all three controllers. A sample runs
from the scheduled time of a `PUT` with `wait`, through the VM's one packet, until the API lists that
packet's flow. It therefore includes one more API call than the VM itself waits for. The target is a p99
of 50 ms.

| Run | p50 | p99 | p99 of the `PUT` alone | Worst |
| --- | --- | --- | --- | --- |
| 1 | 24 ms | 46 ms | 26 ms | 158 ms |
| 2 | 27 ms | **58 ms** (missed) | 33 ms | 116 ms |
| 3 | 24 ms | 45 ms | 25 ms | 126 ms |

No first packet was lost. A VM whose host has no block of its gateway waits for two commits in sequence: its
declaration and its grant. Each of the four client processes used at most 18% of a core.

## Border performance

Unless stated, the tables are from idle 8-core AMD EPYC (Zen 5) virtual machines. The costs are ranges over three runs.
Each fault scenario ran once, two at a time.

### Cost per packet

```sh
scripts/build border_benchmark && build/bin/border_benchmark
```

The table has 3,000 hosts and 500,000 leases, scattered at random over 2,000 addresses. Packets are
64-byte TCP segments in bundles of 256. Kernel time is not included. The target is 10 ns.

| Direction | Zipf over leases | Uniform |
| --- | --- | --- |
| Outbound | 12-15 ns | 12-16 ns |
| Inbound, hosts behind 8 endpoints | 14-29 ns | 15-31 ns |
| Inbound, 3,000 endpoints | 28-37 ns | 27-30 ns |

The target is missed. Each packet reads one slot of a 32 MB table, and on this machine a cache miss
costs over 10 ns even when a batch of them overlaps. An inbound packet is also copied, and with 3,000
endpoints nearly every packet opens its own datagram.

With 32 borders, 10,000 hosts and 200 updates a second, a border's control thread uses 0.7% of a core, of
which 0.15% is for 15 [witnesses](../../models/fencing.md). That is the benchmark `run_tier`, without sockets and TLS.

### Kernel path

```sh
scripts/build border_kernel_benchmark && sudo taskset -c 2 build/bin/border_kernel_benchmark --benchmark_filter=queues:1
```

The same table, with 64-byte TCP segments in bursts of 128 on veth. The figures are ns per packet in the receiving NAPI thread: the median
and range of three runs, on a busy AMD EPYC virtual machine. The target is 250. A redirect without any lookup takes 65 (61-74).

| Program | Direction | Uniform over the leases | Zipf | One lease |
| --- | --- | --- | --- | --- |
| tc | Inbound | 815 (636-816) | 704 (686-777) | 618 (509-658) |
| | Outbound | 840 (797-892) | 778 (705-817) | 663 (638-680) |
| XDP | Inbound | 207 (193-248) | 224 (223-241) | 179 (162-200) |
| | Outbound | 248 (220-262) | 260 (218-264) | 200 (196-202) |

### Recovery from faults

```sh
bench/faults/measure_recovery.py --jobs 2
```

The reply gap is the longest time that any probe flow had no reply; probes run every 20 ms, and
scheduling delay counts too. Its target is 500 ms and its promised limit 2 s. Convergence runs from
the end of a fault until every border's table matches the committed map. Its target is 1 s and its
promised limit 10 s.

| Scenario | Reply gap (ms) | Replies lost | Convergence (ms) |
| --- | --- | --- | --- |
| `border-killed` | 83 | Yes | 88 |
| `border-frozen` | 64 | Yes | 31 |
| `border-partitioned` | 383 | Yes | 121 |
| `borders-restart` | 283 | Yes | 141 |
| `borders-cold-start` | 442 | Yes | 504 |
| `lossy-updates` | 285 | Yes | 4 |
| `control-plane-outage` | 304 | Yes | 598 |
| `reassignment-after-release` | 285 | Yes | 32 |
| `reassignment-after-revocation` | 11 | None | 43 |
| `reassignment-between-tenants` | 10 | None | 3 |
| `control-plane-faults` | 13 | None | 548 |
| `controller-empty-disk` | 21 | None | 646 |
| `controller-old-disk` | 19 | None | 23 |
| `controller-partitioned` | 28 | None | 10 |
| `controller-stale-majority` | 23 | None | 541 |
| `controller-majority-loss` | 19 | None | 805 |
| `host-partitioned` | 18 | None | 6 |
| `agent-crash-loop` | 12 | None | 8 |

The first two rows are from the machine of the previous section, and the others from release 0.1.0. Replies are lost only in the scenarios that have a border fault. Where controllers are killed, convergence
includes their restart, because no committed map can be read before it.

## Control plane performance

Unless stated, each row is one run of release 0.1.0 on an otherwise idle 32-core AMD EPYC virtual machine that runs
every node. Its host has other tenants, and restart times vary by about a third between runs. The control
plane's cost at peak traffic is in [performance.md](../../docs/performance.md).

```sh
scripts/build programs control_plane_benchmark
build/bin/control_plane_benchmark --duration 4 --interval 4 --blocks-per-request 8    # 3,000 hosts
build/bin/control_plane_benchmark --duration 4 --interval 4 --blocks-per-request 8 \
    --hosts 10000 --leases 2000000 --gateways 1600 --threads 12
build/bin/blocknat sim run scenarios/region/resync.yaml --work-directory resync --report resync.json
build/bin/blocknat sim run scenarios/region/resync-full.yaml --work-directory full --report full.json
grep start-up: resync/logs/controller-* full/logs/controller-*
```

The benchmark runs three controllers with etcd and 16 borders. Its hosts are synthetic: real TLS sessions
and the real protocol, with no data path. The default is 3,000 hosts, 60,000 VMs, 800 gateways and 501,000
leases. Requests are Poisson and skewed over the hosts; each releases some blocks and asks urgently for as
many. A change is one grant or one release. The run aborts if two hosts hold one block.

### 10,000 hosts

```sh
build/bin/control_plane_benchmark --duration 10 --rate 16000 --blocks-per-request 8 --hosts 10000 --leases 2000000 \
    --gateways 2500 --borders 48 --no-overload    # add --replacement-rate 1000 --commands for the second table
```

These are three alternated runs of each version, with 200,000 VMs. A stall is the slowest answer of a node's main thread.

| | Target | Commit 4ee5f290 | Commit c4e92039 |
| --- | --- | --- | --- |
| All in sync after every controller restarts | 1.5 s | 4.2 and 4.4 s | 2.2-2.6 s |
| The same with full states and 24 empty borders | 2.5 s | No run got that far in 95 s | 4.5-5.5 s |
| An empty border serves | 0.5 s | 2.1 and 5.5 s; one run did not end | 0.38-0.50 s |
| Grant p50; p99 | p99: 25 ms | 11; 110-126 ms | 10-12; 53-307 ms |
| Longest stall of a controller: in churn; in a restart | 50 ms | | 18-35; 105-224 ms |
| Longest stall of a border: in churn; in a restart | 50 ms | | 4-6; 7-262 ms |
| Peak memory of a controller; a border | 700; 300 MB | 1,133-1,269; 640 MB | 880-969; 468-482 MB |

The measurement begins right after all leases were granted, and all nodes share one disk. With 600,000 VMs and 5 million leases, one run had a grant p99 of 46 ms, an
empty border that served after 0.75 s, and a first grant 7.3 s after a restart. A controller took 1,601 MB, and a border 806 MB.

| Beside that churn, in one run | Time |
| --- | --- |
| 988 replacements a second in a gateway of 10,000 VMs: a request, p50; p99 | 39; 223 ms |
| Meanwhile, other gateways' grants, p50; p99 | 23; 91 ms |
| `status`, `lookup`, `usage`, `apply --wait` of one VM, `get leases --gateway` | 15-95 ms |
| `get hosts`, `get vms --gateway`, `lookup --at`, a scrape of `/metrics` | 0.05-0.38 s |
| `backup save` | 0.55-0.72 s |
| `get gateways` | 0.6-1.4 s |
| The status page's refused VMs, including the wait for hosts that answer no query | 1.0-1.1 s |
| `get vms`, which shows its progress | 3.0-3.2 s |

### Throughput and grant latency

The offered load is 100,000 changes/s. Latency runs from the request to the arrival of the usable lease. Cores
are the sum over all three controllers or etcd members, and memory is the peak of the largest controller.

| Hosts | Changes/s | p50 ms | p99 ms | Controller + etcd cores | MB | Empty border serves after |
| --- | --- | --- | --- | --- | --- | --- |
| 3,000 | 99,000 | 32 | 84 | 1.9 + 0.5 | 340 | 0.36 s |

Hundreds of gateways make urgent requests here, so the leader [spaces its entries](../../src/controller/README.md#timers).

### A quiet tenant beside a storm

With `--quiet-rate 50 --duration 10 --interval 10 --no-restarts`, 200 gateways make 50 urgent requests a second, and the
others make the `--rate`. The table has the latency of the quiet gateways' grants in three runs.

| Other gateways' changes/s | p50 ms | p99 ms (target: 10) | The same on 0.1.0: p50 / p99 |
| --- | --- | --- | --- |
| 2 | 5.1-6.0 | **36-55** | 8.1-8.6 / 39-50 |
| 5,000 | 6.3-7.2 | **36-37** | 22-23 / 40-70 |

These runs begin right after all hosts have requested their leases, so the first 1 to 2 s are paced like a storm. In a storm, a
request also waits for the commit in progress. The table precedes small changes to the pacing.

### Restart of the whole control plane

Times run from the start of the controllers' processes. The first grant is the earliest on any controller, and
the other times are those of the slowest controller.

| Hosts | Case | First grant | Borders in sync | Hosts in sync |
| --- | --- | --- | --- | --- |
| 3,000 agent processes | `resync.yaml` | 1.1 s | 1.0 s | 1.3 s |
| 3,000 agent processes | `resync-full.yaml`: 3,000 full states, 8 empty borders | 1.1 s | 1.1 s | 1.8 s (target: 3 s) |
| 3,000 synthetic | state unchanged | 0.8 s | 0.8 s | 1.0 s |
| 3,000 synthetic | full states, 8 empty borders | 0.9 s | 1.1 s | 1.1 s |

The scenarios have 540,000 leases and 7,000 connections/s. No connection failed, and the largest controller took
334 MB. In the second, 1,930 of 98,000 connections were refused in the class that needs a new block every 32 ms.

| Scenario | Lost probe replies | Longest reply gap | Set-up p99 during the fault |
| --- | --- | --- | --- |
| `resync.yaml` | 0 of 181,000 | 57 ms | 59 ms |
| `resync-full.yaml` | **2,087 of 175,000** | **512 ms** | 1.0 s |

The second scenario kills eight borders, which loses the replies routed to them until the router notices. Its gap
and set-up time include the simulator's own delay, whose p99 was 60 ms. All nodes share the machine, so a host
that starves it of CPU causes lost replies in the first scenario too. On [separate machines](../../docs/performance/separate-machines.md) it is slower.

### Overload

Under the same 100,000 changes/s, three quarters of the hosts reconnect for their full state as fast as they get it.
Resync time includes the client's reconnect delay of up to 0.5 s. Border lag is sampled through the API.

| Hosts | Resyncs/s | Resync p50 / p99 | Other hosts' heartbeats p50 / p99 / max | Longest border lag |
| --- | --- | --- | --- | --- |
| 3,000 | 3,200 | 639 / 762 ms | 1.6 / 13 / 42 ms | 7 ms |
| 10,000 | 4,100 | 1,491 / 3,441 ms | 2.0 / 17 / 539 ms | 6 ms |

### Thirty minutes of churn

`--rate 105000 --blocks-per-request 8 --threads 2 --duration 1800 --interval 60 --no-restarts`,
once on each of two 8-core virtual machines that ran nothing else.

| Minutes | Changes/s | Grant p99 | Peak MB: controller | etcd | Border | Database MB | Store directory MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 to 5 | 102,000 to 103,000 | 248 to 520 ms | 366 | 686 | 179 | 24 | 215 to 344 |
| 6 to 30 | **89,000** to 104,000 | 168 to 2,556 ms | 369 | 697 | 179 | 28 | 279 to 348 |

One machine missed the target of 100,000 changes/s in minutes 21 to 25, and then recovered. Its steal time was 4.3% against
the other's 1.9%, so the probable cause is its host. On the other, p99 never exceeded 377 ms.

## Live migration

These figures were measured on a busy 32-core machine. They are medians of three runs. The benchmark's whole cluster ran on three shared cores.

```sh
/usr/bin/python3 -m bench.agent.migration
```

The gap is the longest time without a reply on a flow that echoes a datagram every millisecond. Without a migration it was 4 to 8 ms.

| Flows of the VM | Move | Gap, kernel path (ms) | Gap, user space (ms) | Gap of another VM (ms) |
| --- | --- | --- | --- | --- |
| 10,000 | Announced | 10 (10-11) | 12 (9-14) | 6-7 |
| 10,000 | Unannounced | 44 (35-53) | 52 (37-57) | 5-6 |
| 1,000,000 | Announced | 30 (26-32) | 59 (47-76) | 7-13 |
| 1,000,000 | Unannounced | 571 (497-812) | 663 (526-833) | 6-17 |

`host migrate --wait` emptied a host of 20 VMs with 10,000 flows each in 364 ms (336-444) on the kernel path, and 483 ms (396-587) in user space.

`scenarios/region/emptied-hosts.yaml` empties 100 of 200 hosts at once, about 2,000 VMs, under 3,200 connections/s. On all cores, that took 0.7 s (0.6-0.8),
with a reply gap of 195 ms (157-231). No connection was refused or failed.

## Comparison with nftables

```sh
sudo bench/nftables/run        # 7 minutes on 8 cores; --help selects systems and workloads
```

**These figures are from release 0.1.0.** [Packet paths](../../docs/performance/paths.md) has later ones. It counts the time in the
guests' TAP devices, which this benchmark subtracts, so its ratios are lower.

Measured on an idle 32-core AMD EPYC (Zen 5) virtual machine, with the [kernel fast path](../../docs/fast-path.md). The VM is
behind a veth pair, as a container is, except in the TAP rows. **The TAP rows are those that apply to QEMU
guests**: on a veth, blocknat also skips one hop toward the VM.

| Ratio of medians, per hypervisor core | To plain SNAT (target 2x) | To SNAT + VXLAN (target 3x) |
| --- | --- | --- |
| Packets/s, 1,000 flows, TAP | 1.7x, missed | 3.1x |
| New TCP connections/s, TAP | 1.6x, missed | 2.6x, missed |
| New UDP connections/s, TAP | 1.6x, missed | 2.5x, missed |
| Packets/s, 1,000 flows | 2.0x | 4.2x |
| Packets/s, 1M flows | 1.7x, missed | 3.2x |
| New TCP connections/s | 1.9x, missed | 3.6x |
| New UDP connections/s | 1.8x, missed | 2.9x, missed |
| New TCP connections/s, each to a new destination | 2.1x | 3.7x |
| New UDP connections/s, each to a new destination | 1.8x, missed | 2.98x, missed |
| New TCP connections/s, 1M flows | 1.6x, missed | 2.8x, missed |
| New UDP connections/s, 1M flows | 1.6x, missed | 2.4x, missed |
| New connections/s with the ports 90% full | 6.9x (target 10x), missed | 6.4x |

The generator sends complete checksums. A guest that offloads them, as most do, also pays for a
[check of their position](../../docs/fast-path.md#checksum-offload-limits) on each unsegmented outbound packet: 360 ns at 64 bytes and
570 ns at 1,400, where the whole packet took about 5 µs ([method](../reviews/fast-path-review.md)). The ratios exclude that cost.

One TCP stream runs at 12 to 14 Gbit/s, the same as through plain SNAT within the noise. A border costs 0.7 to 0.8
times as much as plain routing, and scales linearly to 8 cores.

### Measured figures

| median (minimum-maximum) | blocknat | snat | snat-vxlan |
| --- | --- | --- | --- |
| packet, TAP: hypervisor ns | 2,013 (1,853-2,077) | 3,412 (3,121-3,457) | 6,176 (5,616-6,339) |
| packet, TAP: border ns | 2,737 (2,654-3,477) | 3,381 (3,306-4,202) | 5,853 (5,711-7,547) |
| packet, TAP: together ns | 4,730 (4,590-5,490) | 6,838 (6,426-7,613) | 12,192 (11,327-13,723) |
| packet, TAP: generator ns | 2,248 (2,157-2,508) | 2,310 (2,126-2,486) | 2,272 (2,154-2,453) |
| UDP connection, TAP: hypervisor ns | 6,989 (5,979-7,257) | 10,905 (10,207-11,548) | 17,377 (16,125-18,278) |
| TCP connection, TAP: hypervisor ns | 19,587 (18,897-21,583) | 30,622 (29,910-33,087) | 51,823 (51,018-54,662) |
| packet, 1,000 flows: hypervisor ns | 1,387 (1,224-1,637) | 2,822 (2,399-3,140) | 5,833 (4,831-6,284) |
| packet, 1,000 flows: border ns | 1,807 (1,672-1,967) | 2,525 (2,261-2,559) | 5,342 (5,180-5,490) |
| packet, 1,000 flows: together ns | 3,194 (2,896-3,604) | 5,381 (4,660-5,665) | 11,322 (10,011-11,626) |
| packet, 1,000 flows: generator ns | 3,630 (2,999-3,796) | 3,582 (3,032-3,787) | 3,589 (2,988-3,794) |
| packet, 1M flows: hypervisor ns | 2,071 (1,678-2,193) | 3,593 (2,813-3,631) | 6,557 (5,269-6,763) |
| packet, 1M flows: border ns | 2,337 (1,923-2,418) | 2,830 (2,427-3,142) | 5,545 (4,725-5,785) |
| packet, 1M flows: together ns | 4,489 (3,601-4,530) | 6,423 (5,240-6,772) | 12,101 (9,993-12,548) |
| packet, 1M flows: generator ns | 3,853 (3,015-3,998) | 3,875 (3,072-4,028) | 3,921 (3,058-4,001) |
| UDP connection: hypervisor ns | 5,365 (4,820-5,707) | 9,482 (8,402-9,965) | 15,329 (13,820-16,641) |
| TCP connection: hypervisor ns | 11,745 (10,817-15,003) | 22,670 (21,097-27,037) | 42,840 (36,254-48,060) |
| UDP connection, 1M flows: hypervisor ns | 6,328 (6,242-6,520) | 10,005 (9,615-10,427) | 15,471 (15,384-16,376) |
| TCP connection, 1M flows: hypervisor ns | 14,504 (14,278-16,835) | 23,372 (23,359-25,780) | 40,880 (40,056-46,002) |
| UDP connection, new destination: hypervisor ns | 5,577 (5,575-6,206) | 10,136 (9,968-10,227) | 16,626 (16,401-16,731) |
| TCP connection, new destination: hypervisor ns | 11,681 (11,469-12,494) | 24,190 (21,532-24,298) | 43,364 (39,829-43,785) |
| UDP connection, ports 90% full: hypervisor ns | 6,220 (2,558-6,267) | 42,645 (34,550-52,140) | 39,636 (39,199-44,195) |
| UDP connection, ports 90% full: failures | 0 (0-0) | 34 (11-51) | 14 (9-43) |
| set-up, 1,000 destinations: p50 µs | 13.2 (12.8-14.1) | 17.6 (17.1-18.3) | 23.4 (22.4-24.1) |
| set-up, 1,000 destinations: p99 µs | 159.2 (69.9-241.8) | 70.5 (68.8-71.5) | 91.2 (84.9-95.6) |
| set-up, new destination: p50 µs | 13.0 (12.6-13.2) | 17.1 (16.6-17.4) | 22.7 (22.0-23.1) |
| set-up, new destination: p99 µs | 68.5 (66.2-78.1) | 70.0 (67.0-72.1) | 99.5 (97.3-100.9) |
| TCP stream upload: Gbit/s | 11.8 (9.7-14.2) | 11.0 (9.5-14.1) | 10.8 (9.0-13.0) |
| TCP stream download: Gbit/s | 14.1 (9.3-17.7) | 11.6 (10.5-16.0) | 12.1 (10.2-14.8) |
| border on 8 cores: % efficiency | 105 (104-111) | 103 (89-109) | 99 (97-109) |
| border on 8 cores, with generator: % efficiency | 90 (88-102) | 97 (83-101) | 91 (91-103) |
| border on 8 cores, with generator: 1,000 packets/s | 1,267 (1,134-1,275) | 1,065 (1,045-1,118) | 742 (734-777) |

The figures are from one run of three rounds (six for the stream). The
border of `snat` is plain Linux routing. No packet was invalid, and a row of failures appears only if there
were any.

### Method

- Each system has its own, identical namespaces and devices: one VM, one hypervisor, one border. They take
  turns on one CPU, in slices of 20 ms or 2,000 connections.
- `nat_load` plays the VM and the servers, and checks every packet's addresses, ports, checksums and
  payload. Packets are at most 76 bytes, and none is bundled. A UDP connection is a request and a reply.
  A TCP connection is seven packets: handshake, request, reply and close. Connections go to 1,000
  destinations in turn, and established packets are UDP on uniformly random flows.
- A cost is the CPU time of the generator, `ksoftirqd` and the daemon, minus that of the generator alone on a
  direct link. The border is measured alone, by replaying the hypervisor's packets into it.
- Connections include their later expiry, except with full ports. blocknat runs with a 1 s UDP timeout and a
  3 s `reuse_delay`, and all of the agent's time counts, also while it idles, until 5 s after the load. The
  peer is charged the measured cost of removing an expired entry, 1,361 ns. Without background flows its
  table is flushed after each round, so that both tables are about equally full.
- Not counted: the controller, conntrack's periodic scan in a kernel worker, and the agent's check of each live
  flow once a minute unless it falls into a run.
- The daemons share the generator's CPU under `SCHED_BATCH`, so they see the batches of a saturated core.
  The set-up rows instead time one new UDP exchange at a time, with the daemons asleep on other CPUs.
- The peer has no conntrack checksums, no early demux, an untracked tunnel without UDP checksums or learning,
  and random ports, like blocknat. The kernel has no nftables flowtable, which would make the peer's
  established packets cheaper.
- Both tables have a fixed size: 262,144 flows, or 2M with 1M flows or full ports. The command changes two
  machine-wide conntrack limits while it runs. With full ports, the floor of blocknat's VM is the whole address.
- The stream is iperf3 with segmentation offload along the whole path, so it mostly times its endpoints.

With a core of its own for each role, interrupts and cache misses add about the same cost to every system, and
the ratios are lower: see [the journal](../decisions/kernel-fast-path.md). `--systems blocknat-user` measures
blocknat without its fast path.

## Packet paths

```sh
sudo bench/paths/run           # 14 minutes after the build; --short takes under 5
```

The command runs `scenarios/speed/busy-host.yaml` [on network devices](../../docs/scenarios.md#network-devices) with each system in turn, for three
rounds. Every packet is checked, and a refused or failed connection ends the command.

Measured with `--short` at commit 27784483, on a 32-core AMD EPYC virtual machine that ran nothing else. Its host was contended in rounds 2 and 3, which slowed the last four
systems most, so the other columns are from round 1. Connections per core count the hypervisor and the border together.

| System | Connections/s per core, by round | To nftables (target) | Hypervisor, µs per connection | Border, µs | Set-up p99, µs |
| --- | --- | --- | --- | --- | --- |
| TAP, tunnel | 25,900; 24,600; 24,200 | 1.15x | 25.6 | 12.9 | 751 |
| TAP, [direct egress](../../docs/direct-egress.md) | 26,800; 28,100; 25,900 | 1.18x (1.35x) | 27.9 | 9.4 | 711 |
| The same, XDP border | 27,500; 34,200; 27,100 | 1.22x | 28.4 | 8.0 | 703 |
| [vhost-user](../../docs/vhost-user.md), AF_XDP | 27,100; 46,600; 37,500 | 1.2x (2.2x) | 26.0 | 10.9 | 1,263 |
| vhost-user, DPDK | 54,200; 34,100; 36,100 | 2.4x (3x) | 11.0 | 7.5 | 1,183 |
| nftables | 22,600; 17,300; 17,600 | 1x | 33.5 | 10.8 | 1,263 |
| nftables with VXLAN | 13,800; 11,700; 12,000 | 0.61x | 51.0 | 21.6 | 727 |
| TAP without NAT | 39,400; 29,200; 28,400 | 1.74x | 17.2 | 8.2 | 1,167 |

- Every target is missed. The vhost-user rows have direct egress and an XDP border, and their uplinks are a veth and `net_vhost`, not NICs.
- Runs with an XDP border retransmitted 2,700 to 13,600 packets, since [a redirect overflows a veth's ring](../decisions/border-xdp.md#the-retransmissions-and-the-default).
- At 500 connections/s (`--scenario scenarios/speed/average-host.yaml`), a hypervisor takes 108 µs per connection (107-139) against 95 (91-98) with nftables.
  The agent's timers are 20 µs of that, or 1% of a core.

### Method

- The load is 12,000 TCP connections/s from 20 VMs on one host to 1,000 destinations, both skewed. Each connection is a
  handshake, a 64-byte request and reply, and a close: seven packets, none of them bundled.
- A cost is the [CPU time of the role](../../docs/scenarios.md#cpu-time), kernel included, divided by the established connections. Nothing is
  subtracted. The "no NAT" column, in which tc only redirects packets, is the floor of these devices.
- The cost runs use 3 ms batches and 2 ms between interrupts, which gives each thread the batches of a saturated core.
  The set-up rows come from separate runs at a tenth of the rate with neither delay. They cover ten thread wake-ups or more,
  most of them the simulator's.
- Flows are held for 3 s after their close, in conntrack too, so the measured time includes blocknat's expiry. Conntrack's
  garbage collection runs in a shared kernel thread and is not counted. The controller is shown, and not counted.
- nftables has random ports, no conntrack checksums, no early demux, and an untracked tunnel without UDP checksums.

### Bulk transfers

```sh
sudo bench/bulk/run            # 2 minutes after the build
```

Gbit/s per hypervisor core on the same machine, as medians and ranges of three alternating rounds.

| | TCP upload | TCP download | UDP upload | UDP download |
| --- | --- | --- | --- | --- |
| nftables with VXLAN | 6.4 (5.0-6.8) | 4.9 (4.2-5.6) | 5.0 (4.7-5.3) | 2.0 (1.9-2.4) |
| Fast path, tunnel | 6.4 (5.2-6.6) | 3.5 (2.9-3.8) | 6.3 (5.6-6.5) | 3.0 (2.8-3.7) |

A TCP download misses the target of matching VXLAN, because each segment is translated before it is merged.

- The guest is a network namespace with real sockets. A relay copies its frames to and from a TAP device with all offloads, as QEMU does.
- The links are veths without segmentation offload. Each receiver runs GRO and verifies the checksums in software.
- The hypervisor's time is that of its receive thread, its side of the TAP, and the agent.
- UDP has datagrams of 1,350 bytes with DF, sent with `UDP_SEGMENT` and received with `UDP_GRO`. Every byte is checked.

### vhost-user guests

`bench/vhost/run` saturates one thread with short connections from the rings of 20 guests, through `net_vhost`. Only blocknat has a tunnel, and its CPU time includes
the agent's. Medians and ranges of three alternating rounds on four CPUs of a busy machine:

| System | CPU ns per connection | Connections/s |
| --- | --- | --- |
| The same rings without NAT | 1,180 (760-1,580) | 824,000 |
| `blocknat-vhost` | 4,120 (4,100-4,470) | 258,000 |
| VPP NAT44-ED, [built apart](../decisions/vhost-user.md#a-second-pass-on-speed) | 6,370 (5,980-6,910) | 162,000 |
| Open vSwitch with DPDK and conntrack | 9,680 (8,700-10,190) | 103,000 |

That is 1.5 times VPP and 2.4 times Open vSwitch, against targets of 2 and 3. On the 32-core machine it was 1.9 to 2.2 times Open vSwitch, and `--threads 4`
carried 866,000 and 903,000 connections/s against 229,000 to 334,000 with one thread. A third run, on a contended host, carried 120,000.

### A real client

`python3 -m bench.agent.http_client` fetches 2 GB with `h2load`, over 1,000 connections to a server with BBR. Three runs on the 32-core machine, the second on a contended host:

| In user space | Nothing | The agent | The agent and the border | Both, with four workers |
| --- | --- | --- | --- | --- |
| Seconds | 3.4; 4.1; 4.3 | 3.8; 33; 6.4 | Over 40; over 40; 17 | 31; over 40; 24 |

A saturated user-space border drops about a sixth of the segments, and BBR then [slows some connections for tens of seconds](../decisions/region-packet-path.md#h2load).

### Host rules

```sh
scripts/build programs benchmarks && sudo taskset -c 1 /usr/bin/python3 -m bench.agent.attachments --only paths
```

The whole cluster and both endpoints share one core of an EPYC virtual machine, whose other cores were busy. The VMs
have veths. Fast path figures are ranges over three runs, and the others are from one run.

| Path | UDP round trip, µs | TCP up, Gbit/s | TCP down, Gbit/s | Round trip with `--fast-path off`, µs |
| --- | --- | --- | --- | --- |
| `direct` | 28.5–32.0 | 8.2–9.3 | 7.9–9.9 | 52 |
| `transmit` | 27.9–29.2 | 9.1–10.1 | 9.2–9.8 | 54 |
| `gateway_port` | 29.8–31.0 | 9.2–10.2 | 8.6–10.5 | 62 |
| `direct` on a bridge | 28.2–29.4 | 9.5–10.2 | 10.0–11.2 | 55 |
| `gateway_port` on a bridge | 32.5–35.8 | 9.2–10.3 | 7.6–10.3 | 62 |

In three later runs, a `gateway_port` to which the host routes had a round trip of 24.7–27.4 µs, against
18.8–20.5 µs for `direct`, and 8 to 17% less throughput.

The `user_space` path costs as much as `--fast-path off`, whose throughput is under [user-space device path](../../docs/performance/agent.md).

## Port sharing

### Blocks kept by long flows

`burst` opens 20,000 connections to one destination in 4 s, with log-normal lifetimes (median 2 s, p99
60 s), beside steady traffic that needs about 1,250 ports. The table, measured on release 0.1.0, has the leased blocks, and their
ports in parentheses, from the `timeline` of `build/ports/burst*.json` without the 24 leases of the probes.

| Time after the burst | `block_size` 16 | 64 | 256 |
| --- | --- | --- | --- |
| 59 s | 1,336 (21,376) | 334 (21,376) | 84 (21,504) |
| 119 s | 227 (3,632) | 153 (9,792) | 72 (18,432) |
| 179 s | 109 (1,744) | 57 (3,648) | 35 (8,960) |
| 239 s | 91 (1,456) | 36 (2,304) | 21 (5,376) |

A flow's lifetime is unknown when it gets its port. If a fraction `p` of a burst to one destination
remains, it therefore keeps `1 - (1 - p)^block_size` of the burst's blocks: with the default size, 46% as many
blocks were leased at 119 s as at 59 s. Later traffic is packed into the first blocks and adds nothing to that.

## Store recovery

All figures are measured.

### Faults on separate machines

Eleven virtual machines of two or four cores were installed from the Debian package of commit `7aa31ca`:
three controllers, four borders with BIRD, a router with the server, and three hosts with 12 namespaces
as VMs. Wall clocks were wrong by up to a year, and were stepped during the first run.
[check_traffic.py](../../bench/deployment/check_traffic.py) ran skewed bursts of TCP connections and 96
probe flows, with a `reuse_delay` of 3 s. [check_durability.py](../../bench/deployment/check_durability.py)
kept declaring resources. A power loss discarded all unsynced writes.

| | Run 1 (290 s) | Run 2 (175 s) |
| --- | --- | --- |
| Power loss | One, two and all controllers; a border; a border while all controllers were down | All controllers, and again during their cold start |
| Partitions | Each controller in turn: one of them one-way, one with a border | |
| Slow disks | One controller, one border, all controllers | All controllers, at about 450 ms per fsync |
| Maintenance | | Controller replacement, agent upgrade, restart of a drained border |
| Connections answered, refused, pending at the end | 131,590, 2,063, 6 | 74,801, 1,207, 4 |
| Connections failed or misdelivered | 0 | 0 |
| Ports reused by another VM; too early | 55,309; 0 | 32,952; 0 |
| Confirmed changes; lost | 2,564; 0 | 677; 0 |
| Leases seen; IDs issued twice | 1,350; 0 | 675; 0 |
| Longest reply gap | 315 ms | 127 ms |

A cold start waits for many fsyncs in sequence: with the disks of run 2, it took 24 s.

## Translator

```sh
scripts/build translator_benchmark && build/bin/translator_benchmark
```

This is the user-space path. An agent uses it on hosts without the [fast path](../../docs/fast-path.md), and for the packets that its
kernel program leaves to it.

The benchmark sends TCP segments in batches of 128, checks every translated packet, and counts only the time inside the translator.
Packets choose their flow uniformly, which is the worst case for the caches. New flows choose among 20 VMs and 10,000
destinations with a Zipf distribution.

Each cell is the median of three runs, with their range, on one core of a Xeon (Sapphire Rapids) virtual machine that other work shared.
The versions ran in random order. Commit 82bd7b00 has the translator of release 0.2.0, with later fixes.

| Benchmark | Target | Now | Commit 82bd7b00 |
| --- | --- | --- | --- |
| Established packet, 40,000 flows | 35 ns | 34 ns (34-35) | 110 ns (108-110) |
| Established packet, 1M flows | | 45 ns (44-47) | 139 ns (137-140) |
| New flow, 40,000 flows | 250 ns | 263 ns (260-267) | 694 ns (694-706) |
| New flow, 1M flows | | 482 ns (477-532) | 1,204 ns (1,105-1,208) |
| Connection of 8 packets with its timers, 150 hosts | | 1,307 ns (1,295-1,313) | 3,745 ns (3,724-3,831) |
| Memory per live flow, at 40,000 and 1M flows | 128 bytes | 124 and 125 | 214 and 254 |

The target for a new flow is missed. One table takes 97 to 146 bytes per flow or hold, depending on when it last grew, or more if its VM has more ports than flows.

These tables have the agent as their only writer, as on a host without BPF and in the simulator. A table that kernel programs share
needs atomic operations, and keeps more free space up to 20 MB. With 40,000 flows, it takes 70 ns per packet, 361 ns per new flow and 216 bytes per flow.
