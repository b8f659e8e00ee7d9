# Baseline

## The reference: v0.1.0

The tag `v0.1.0` is commit c60b57f. Speed work is timed against it, on the path that users deploy: TAP guests with
checksum offload, single packets, the kernel programs, and hypervisor and border together.

```sh
sudo bench/paths/run --short
```

Measured on 3 CPUs of a 32-core virtual machine with a load average of 30 to 58, three alternating rounds:

| median (minimum-maximum), 3 CPUs | 0.1.0 | nftables | nftables+VXLAN | no NAT |
| --- | --- | --- | --- | --- |
| Connections/s per core, hypervisor | 23,571 (22,840-27,709) | 23,422 (22,177-26,692) | 16,032 (15,909-16,306) | 42,246 (37,824-42,774) |
| Connections/s per core, border | 60,909 (59,469-72,184) | 71,237 (68,830-76,495) | 38,629 (38,615-40,433) | 93,339 (87,804-94,561) |
| Connections/s per core, together | 16,995 (16,502-20,023) | 17,627 (16,773-19,787) | 11,330 (11,267-11,620) | 29,083 (26,436-29,452) |
| µs per connection, hypervisor | 42.4 (36.1-43.8) | 42.7 (37.5-45.1) | 62.4 (61.3-62.9) | 23.7 (23.4-26.4) |
| µs per connection, hypervisor's TAP reads and writes | 26.2 (22.6-26.5) | 31.8 (28.1-32.8) | 45.1 (44.6-45.4) | 17.7 (17.4-19.7) |
| µs per connection, hypervisor's receive thread | 8.1 (6.8-8.8) | 10.9 (9.4-12.3) | 17.8 (16.0-17.8) | 6.0 (6.0-6.8) |
| µs per connection, hypervisor's daemon | 8.1 (6.7-8.5) | 0.0 (0.0-0.0) | 0.0 (0.0-0.0) | 0.0 (0.0-0.0) |
| µs per connection, border | 16.4 (13.9-16.8) | 14.0 (13.1-14.5) | 25.9 (24.7-25.9) | 10.7 (10.6-11.4) |
| µs per connection, controller and store (not counted) | 5.9 (5.2-6.2) | 0.0 (0.0-0.0) | 0.0 (0.0-0.0) | 0.0 (0.0-0.0) |
| Set-up p50, µs | 487 (475-535) | 499 (487-535) | 591 (507-591) | 463 (459-487) |
| Set-up p99, µs | 1,279 (1,087-1,647) | 751 (727-2,463) | 975 (823-1,647) | 1,039 (711-2,623) |

A build with the same packet paths as 0.1.0 ran as a fifth system and measured 1.07x of it. That is the noise of this machine.

- Nothing is subtracted, so these costs are about twice those of `bench/nftables`, which subtracts the generator's own TAP
  reads and writes. On this scale 0.1.0 equals plain nftables on the hypervisor, where that benchmark shows 1.6x.
- The floor without NAT is 1.8x of 0.1.0 on the hypervisor and 1.7x together. No program on TAP devices with a tunnel through
  a tc border can exceed that by much. Three quarters of the hypervisor's floor are TAP reads and writes.

## The first round's baseline

The tag `baseline` is commit 84a9447116c209002912037dfb7f7caffec13c42. It is the first at which `scripts/demo`
and `scenarios/hundred-hosts.yaml` pass and the README exists.

It already has bundling, batched prefetch and flat tables, because the packet paths were written
for the region's load from the start. A ratio to it therefore shows the gain of later tuning only.

## 0.2.0 against the reference

Commit 5300d28, on an idle machine, three alternating runs; the tables are in `docs/performance.md` and its pages.
On TAP devices it is 1.08x of 0.1.0 with the tunnel, and about 1.2x with direct egress. The user-space translator is four times
slower, so the simulated region refuses a quarter of its peak. That was found at the end of the round, and not profiled.
