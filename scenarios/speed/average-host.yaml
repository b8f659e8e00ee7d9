# busy-host.yaml at the rate of an average host of the region, with the default reuse delay.
name: average-host
seed: 1
warmup: 8s
duration: 10s
topology:
  controllers: 1
  borders: 1
  hosts: 1
  tenants:
    - {name: shop, count: 20, vms: 20, addresses: 1}
traffic:
  - {name: web, tenants: shop, rate: 500, source_skew: 0.5, destinations: {count: 1000, skew: 1.0}}
expect:
  web: {max_refused_fraction: 0, max_failed_fraction: 0}
