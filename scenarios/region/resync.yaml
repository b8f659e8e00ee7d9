# The whole control plane restarts under traffic, with a process per host. Floors of 9 blocks give
# over 500,000 leases. The controllers' logs have the recovery times, in lines with "start-up:".
name: region-resync
seed: 1
duration: 14s
warmup: 5s
topology:
  controllers: 3
  borders: 16
  hosts: 3000
  tenants:
    - name: tenant
      count: 800
      vms: 60000
      vm_skew: 0.4
      addresses: [1, 8]
      gateway: {min_ports_per_vm: 576}
traffic:
  - name: tcp
    tenants: tenant
    vms: {first: 1, count: 59999}
    protocol: tcp
    rate: 5000
    source_skew: 0.5
    destinations: {count: 10000, skew: 1.1}
    lifetime: {median: 3s, p99: 20s}
    exchange_interval: 2s
  - name: growing # Needs a new block every 32 ms, so it waits for the first grant.
    tenants: tenant
    vms: {first: 0, count: 1}
    protocol: tcp
    rate: 2000
    destinations: {count: 1}
faults:
  - {at: 4s, action: kill, target: controller, count: all, for: 2s}
expect:
  tcp: {max_refused_fraction: 0, max_failed_fraction: 0}
expect_cluster: {min_lease_count: 500000, max_convergence: 3s}
