# Like resync.yaml, and half of the borders lose their disks. While the hosts are cut off, a tenant
# with a VM on every host loses its addresses. Neither digest of any agent matches afterwards, so
# each needs its complete configuration and all of its leases.
name: region-resync-full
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
    - {name: everywhere, count: 1, vms: 3000, addresses: 8}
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
  - {at: 1s, action: partition, target: controller, count: all, from: [host], for: 4s}
  - {at: 1500ms, action: move_address, from_tenants: everywhere, to_tenants: tenant, count: 8}
  - {at: 4s, action: kill, target: controller, count: all, for: 2s}
  - {at: 4s, action: kill, target: border, count: 8, for: 2s, disk: empty}
expect:
  tcp: {max_refused_fraction: 0, max_failed_fraction: 0}
expect_cluster: {min_lease_count: 500000, max_convergence: 3s}
