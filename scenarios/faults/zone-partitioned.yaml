# One of three zones is cut off from the others and the router, with the leader, for three times
# host_timeout. Its connections work afterwards.
name: zone-partitioned
seed: 3
duration: 15s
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
  - {name: idle, tenants: shop, rate: 100, lifetime: {median: 1h}, exchange_interval: 13s, start: 0s, stop: 1s}
unsolicited: {rate: 200}
faults:
  - {at: 3s, action: partition, target: zone, with_leader: true, from: [controller, border, host, router], for: 6s}
expect:
  idle: {max_broken_fraction: 0}
expect_survivors: {max_refused_fraction: 0, max_broken_fraction: 0}
expect_cluster: {max_host_recovery: 10s}
