# A zone dies with the leader, and its VMs are declared on the other hosts. The floors of `full` take
# 90% of its pool. It fits four cores.
name: zone-evacuation
seed: 3
duration: 85s
warmup: 5s
topology:
  controllers: 3
  borders: 16
  hosts: 156
  hosts_per_process: 26
  zones: 3
  tenants:
    - {name: roomy, vms: 300}
    - {name: full, vms: 900}
traffic:
  - &tcp {name: roomy, tenants: roomy, rate: 3000, source_skew: 0.8, destinations: {count: 200, skew: 1.1}, lifetime: {median: 2s, p99: 20s}, exchange_interval: 2s}
  - &dns {name: roomy-dns, tenants: roomy, protocol: dns, rate: 200, source_skew: 0.3, destinations: {count: 2}}
  - {<<: *tcp, name: full, tenants: full, rate: 300, source_skew: 0.3}
  - {<<: *dns, name: full-dns, tenants: full}
unsolicited: {rate: 200}
faults:
  - {at: 5s, action: kill, target: zone, with_leader: true, for: 70s}
  - {at: 10s, action: evacuate_vms, target: zone}
expect:
  roomy: &limits {max_evacuation: 60s}
  roomy-dns: *limits
  full: *limits
  full-dns: *limits
expect_survivors: {max_refused_fraction: 0, max_broken_fraction: 0}
expect_cluster: {max_reply_gap: 500ms, max_convergence: 3s, max_host_recovery: 3s}
