# Agents crash while their VMs keep running, once with every controller down. No flow ends.
name: agent-crash
seed: 3
warmup: 2s
duration: 10s
topology:
  borders: 2
  hosts: 3
  tenants:
    - {name: shop, count: 2, vms: 12, addresses: 1}
traffic:
  - &web {name: web, tenants: shop, rate: 200, destinations: {count: 20}, lifetime: {median: 3s, p99: 20s}, exchange_interval: 300ms}
  - {<<: *web, name: udp, protocol: udp, rate: 50}
unsolicited: {rate: 100}
faults:
  - {at: 1s, action: crash, target: host, count: all, for: 100ms}
  - {at: 4s, action: kill, target: controller, count: all, for: 4s}
  - {at: 5s, action: crash, target: host, count: all, for: 100ms}
expect:
  web: &limits {max_refused_fraction: 0, max_failed_fraction: 0}
  udp: *limits
