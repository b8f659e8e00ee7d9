# 200 VMs on 10 hosts share 63 blocks, so each has an eighth of one as its floor. Two of them need
# several whole blocks besides.
name: slices
seed: 4
warmup: 2s
duration: 8s
topology:
  borders: 1
  hosts: 10
  tenants:
    - {name: shop, vms: 200, addresses: 1, gateway: {block_size: 1024, min_ports_per_vm: 128, reuse_delay: 1s}}
traffic:
  - {name: light, tenants: shop, vms: {first: 2}, rate: 400, lifetime: {median: 2s}}
  - {name: heavy, tenants: shop, vms: {first: 0, count: 2}, rate: 800, lifetime: {median: 6s}}
expect:
  light: &limits {max_refused_fraction: 0, max_failed_fraction: 0}
  heavy: *limits
