# One crawler drains the pool and stops. One second after its last hold ends, a VM on another host
# needs 80% of the ports that are not reserved as floors, and is never refused. They send UDP, because
# a VM reuses the ports of its own closed TCP connections at once.
name: block-transfer
seed: 4
duration: 18s
topology:
  borders: 2
  hosts: 2
  tenants:
    - {name: shop, vms: 2, addresses: 1, gateway: {udp_timeout: 5s, reuse_delay: 1s}}
traffic:
  - {name: first, tenants: shop, vms: {first: 0, count: 1}, protocol: udp, rate: 12000, destinations: {count: 1}, stop: 5s}
  - {name: second, tenants: shop, vms: {first: 1, count: 1}, protocol: udp, rate: 10500, destinations: {count: 1}, start: 12s, stop: 17s}
expect:
  first: {min_refused_fraction: 0.01, max_failed_fraction: 0}
  second: {max_refused_fraction: 0, max_failed_fraction: 0}
