# The region at peak, as in peak.yaml, loses a zone and the leader for longer than host_timeout.
name: region-zone-loss
seed: 1
duration: 60s
warmup: 75s
topology:
  controllers: 3
  borders: 16
  hosts: 3000
  hosts_per_process: 200
  zones: 3
  tenants:
    - {name: tenant, count: 800, vms: 60000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - {name: tcp, tenants: tenant, rate: 1410000, source_skew: 0.5, destinations: {count: 10000, skew: 1.26}, lifetime: {median: 13s, p99: 80s}, request_bytes: 200, reply_bytes: 1000}
  - {name: udp, tenants: tenant, protocol: udp, rate: 100000, source_skew: 0.5, destinations: {count: 1000, skew: 1.1}, lifetime: {median: 5s, p99: 30s}, reply_bytes: 200}
unsolicited: {rate: 1000}
faults:
  - {at: 5s, action: kill, target: zone, indexes: [0], with_leader: true, for: 40s}
expect_survivors: {max_refused_fraction: 0, max_broken_fraction: 0, max_failed_fraction: 0.0001}
expect_cluster: {max_reply_gap: 500ms, max_convergence: 3s, max_host_recovery: 3s, max_cross_zone_fraction: 0}
