# The control plane is down for ten times host_timeout while the borders restart one after another
# with empty disks. No flow breaks, and `surge`, which outgrows the blocks on hand, is refused
# explicitly.
name: control-plane-outage
seed: 1
duration: 25s
warmup: 2s
topology:
  controllers: 3
  borders: 4
  hosts: 8
  settings: {host_timeout: 2s}
  tenants:
    - {name: shop, count: 3, vms: 96, vm_skew: 1.0, addresses: [1, 2]}
    - {name: batch, vms: 1, addresses: 1}
traffic:
  - name: web
    tenants: shop
    protocol: tcp
    rate: 1500
    source_skew: 1.0
    destinations: {count: 2000, skew: 0.8}
    lifetime: {median: 1s, p99: 20s}
    exchange_interval: 1s
    late_reply: {fraction: 0.02, after: 1s}
  - {name: dns, tenants: shop, protocol: udp, rate: 200, source_skew: 1.0, destinations: {count: 100}}
  - {name: surge, tenants: batch, protocol: tcp, rate: 500, destinations: {count: 1}, lifetime: {median: 1m}, start: 3s, stop: 20s}
unsolicited: {rate: 200}
faults:
  - {at: 1s, action: kill, target: controller, count: all, for: 20s}
  - {at: 3s, action: kill, target: border, indexes: [0], for: 1s, disk: empty}
  - {at: 7s, action: kill, target: border, indexes: [1], for: 1s, disk: empty}
  - {at: 11s, action: kill, target: border, indexes: [2], for: 1s, disk: empty}
  - {at: 15s, action: kill, target: border, indexes: [3], for: 1s, disk: empty}
expect:
  web: {max_failed_fraction: 0}
  dns: {max_failed_fraction: 0}
  surge: {min_refused_fraction: 0.8, max_failed_fraction: 0}
