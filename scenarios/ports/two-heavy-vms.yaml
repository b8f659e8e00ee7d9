# Two VMs on one host each want more live connections to one server than the gateway has free ports.
# The floors take 876 of the 1,008 blocks, so a fair share is 1,408 + 4,224 ports. The first VM has
# drained the pool when the second starts.
name: two-heavy-vms
seed: 4
warmup: 4s
duration: 24s
topology:
  borders: 1
  hosts: 1
  tenants:
    - {name: shop, vms: 40, addresses: 1, gateway: {min_ports_per_vm: 1400, reuse_delay: 1s}}
traffic:
  - {name: first, tenants: shop, vms: {first: 0, count: 1}, rate: 4000, lifetime: {median: 4s}}
  - {name: second, tenants: shop, vms: {first: 1, count: 1}, rate: 2000, lifetime: {median: 4s}, start: 0s}
  - {name: neighbours, tenants: shop, vms: {first: 2}, rate: 100}
expect:
  # A fair share refuses 65% of the first VM's connections and 30% of the second's; a floor alone, 91% and 82%.
  first: {min_refused_fraction: 0.5, max_refused_fraction: 0.75, max_failed_fraction: 0}
  second: {max_refused_fraction: 0.55, max_failed_fraction: 0}
  neighbours: {max_refused_fraction: 0, max_failed_fraction: 0}
