# One hypervisor and one border under a high rate of short TCP connections, each of seven packets.
# bench/paths/run uses this file to compare versions and peers. The short reuse delay lets the
# measured time include the expiry of as many flows as it opens.
name: busy-host
seed: 1
warmup: 8s
duration: 12s
topology:
  controllers: 1
  borders: 1
  hosts: 1
  tenants:
    - {name: shop, count: 20, vms: 20, addresses: 1, gateway: {reuse_delay: 3s}}
traffic:
  - {name: web, tenants: shop, rate: 12000, source_skew: 0.5, destinations: {count: 1000, skew: 1.0}}
expect:
  web: {max_refused_fraction: 0, max_failed_fraction: 0}
