# VMs change their hosts under load, some of them four times. No flow may end.
name: migration
seed: 17
duration: 12s
warmup: 2s
topology:
  controllers: 3
  borders: 2
  hosts: 5
  tenants:
    - {name: shop, count: 4, vms: 100, addresses: 2, gateway: {reuse_delay: 2s}}
traffic:
  - {name: web, tenants: shop, rate: 1000, destinations: {count: 20}, lifetime: {median: 2s, p99: 8s}, exchange_interval: 300ms}
  - {name: voice, tenants: shop, rate: 100, protocol: udp, lifetime: {median: 3s, p99: 8s}, exchange_interval: 200ms}
  - {name: ping, tenants: shop, rate: 50, protocol: icmp, lifetime: {median: 3s, p99: 8s}, exchange_interval: 500ms}
unsolicited: {rate: 200}
faults:
  - {at: 1s, action: migrate_vms, target: host}
  - {at: 3s, action: migrate_vms, tenants: shop, count: 40, announce_before: 1s}
  - {at: 5s, action: migrate_vms, tenants: shop, count: 40}
  - {at: 5s, action: migrate_vms, tenants: shop, count: 40}
  - {at: 9s, action: kill, target: leader, for: 1s}
expect:
  web: {max_failed_fraction: 0}
