# One of three zones dies with the leader for four times host_timeout. Its VMs are evacuated.
name: zone-killed
seed: 3
duration: 14s
warmup: 2s
topology:
  controllers: 3
  borders: 3
  hosts: 6
  zones: 3
  settings: {host_timeout: 2s}
  tenants:
    - {name: shop, count: 2, vms: 60}
traffic:
  - {name: web, tenants: shop, rate: 200, destinations: {count: 20}, lifetime: {median: 2s, p99: 8s}, exchange_interval: 1s}
  - {name: dns, tenants: shop, protocol: dns, rate: 50, destinations: {count: 2}}
unsolicited: {rate: 200}
faults:
  - {at: 1s, action: kill, target: zone, with_leader: true, for: 8s}
  - {at: 4s, action: evacuate_vms, target: zone}
expect:
  web: &limits {max_evacuation: 60s}
  dns: *limits
expect_survivors: {max_refused_fraction: 0, max_broken_fraction: 0}
expect_cluster: {max_host_recovery: 10s}
