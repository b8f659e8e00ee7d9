# What the bug fixes cost in speed

Commit d0b8a489, with most fixes up to N190, against 3ece287. Four alternating runs each on a 32-core AMD EPYC virtual machine. Each cell is the
median, with the range.

```sh
build/bin/blocknat sim run scenarios/speed/busy-host.yaml --packet-path=tap --batch-interval=3ms --interrupt-interval=2ms
build/bin/translator_benchmark --benchmark_filter='^(established_packet|new_flow)/40000/'
```

| Figure | 3ece287 | With the fixes |
| --- | --- | --- |
| Kernel path: connections/s per NAT core | 20,700 (17,426-23,761) | 22,200 (17,809-23,993) |
| User space: ns per established packet | 128 (125-134) | 132 (122-191) |
| User space: ns per new flow | 1,097 (987-1,155) | 1,067 (1,013-1,121) |

Each median with the fixes lies inside the range of 3ece287. An earlier comparison, of 7033cb4, showed user space 25 to 67% slower, but its CPUs had waited for their host for up to 26 s.
The latency that W07 and W24 add to commits and reads was not measured.

## Bulk transfers in user space

Commit 5bed177e against 3ece287, three alternating runs each on the same kind of machine, for a veth without workers.

```sh
sudo /usr/bin/python3 -m bench.agent.measure --only devices --repeats 1
```

| Figure | 3ece287 | With the fixes |
| --- | --- | --- |
| TCP upload, Gbit/s | 6.1 (5.1-6.3) | 4.2 (2.6-4.2) |
| TCP download, Gbit/s | 7.4 (7.3-8.3) | 3.6 (3.5-3.8) |
| UDP upload, 1,000 packets/s | 119 (108-124) | 114 (111-122) |
| UDP download, 1,000 packets/s | 156 (140-167) | 140 (112-149) |

One TCP stream lost a third to a half of its rate. The probable cause is [N22](../bugs/agent/N22-batches-counted-as-one-drop.md), which turned off `UDP_GRO`; the runs do not isolate it.
