# The region of peak.yaml on TAP devices and separate machines: see docs/performance/separate-machines.md.
# Simulated TAP guests cannot migrate, so 100 hosts are emptied by an evacuation.
name: region-deployed-faults
seed: 1
duration: 120s
warmup: 85s
ramp: 20s
report_window: 10s
topology:
  controllers: 3
  borders: 16
  hosts: 3000
  zones: 3
  tenants:
    - {name: tenant, count: 800, vms: 60000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - {name: tcp, tenants: tenant, rate: 1410000, source_skew: 0.5, destinations: {count: 10000, skew: 1.26}, lifetime: {median: 13s, p99: 80s}, request_bytes: 200, reply_bytes: 1000}
  - {name: udp, tenants: tenant, protocol: udp, rate: 100000, source_skew: 0.5, destinations: {count: 1000, skew: 1.1}, lifetime: {median: 5s, p99: 30s}, reply_bytes: 200}
unsolicited: {rate: 1000}
faults:
  - {at: 10s, action: kill, target: zone, with_leader: true, for: 40s}
  - {at: 70s, action: kill, target: host, count: 100}
  - {at: 71s, action: evacuate_vms, target: host, count: 100}
  - {at: 90s, action: crash, target: host, count: 100, for: 2s}
  - {at: 105s, action: crash, target: controller, count: all, for: 1s}
expect:
  tcp: {max_evacuation: 60s}
expect_survivors: {max_failed_fraction: 0.0001, max_broken_fraction: 0}
expect_cluster: {max_reply_gap: 500ms, max_convergence: 3s, max_host_recovery: 3s, min_live_connections: 25000000}
