# The region after growth, with a process per host on separate machines, while all controllers restart:
# see docs/performance/separate-machines.md.
name: region-grown
seed: 1
duration: 40s
warmup: 85s
ramp: 20s
report_window: 10s
topology:
  controllers: 3
  borders: 48
  hosts: 10000
  zones: 3
  tenants:
    - {name: tenant, count: 2500, vms: 200000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - {name: tcp, tenants: tenant, rate: 4700000, source_skew: 0.5, destinations: {count: 10000, skew: 1.26}, lifetime: {median: 13s, p99: 80s}, request_bytes: 200, reply_bytes: 1000}
  - {name: udp, tenants: tenant, protocol: udp, rate: 330000, source_skew: 0.5, destinations: {count: 1000, skew: 1.1}, lifetime: {median: 5s, p99: 30s}, reply_bytes: 200}
unsolicited: {rate: 1000}
faults:
  - {at: 20s, action: crash, target: controller, count: all, for: 1s}
expect_survivors: {max_failed_fraction: 0.0001, max_broken_fraction: 0}
expect_cluster: {max_convergence: 1500ms, min_connections_per_second: 5000000, min_live_connections: 80000000}
