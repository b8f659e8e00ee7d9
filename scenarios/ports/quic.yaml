# Three crawlers in turn each need over half of the pool toward one server on UDP port 443, with flows
# of several exchanges. Their completed exchanges leave no long holds, so neither the next crawler nor
# a neighbour is refused.
name: quic
seed: 4
duration: 42s
topology:
  borders: 2
  hosts: 4
  tenants:
    - {name: shop, vms: 43, addresses: 1, gateway: {udp_timeout: 4s, reuse_delay: 1s}}
traffic:
  - &crawler
    name: first
    tenants: shop
    vms: {first: 0, count: 1}
    protocol: udp
    rate: 7000
    lifetime: {median: 300ms, p99: 3s}
    exchange_interval: 200ms
    reply_delay: 30ms
    stop: 6s
  - {<<: *crawler, name: second, vms: {first: 1, count: 1}, start: 18s, stop: 24s}
  - {<<: *crawler, name: third, vms: {first: 2, count: 1}, start: 36s, stop: 42s}
  - {name: neighbours, tenants: shop, vms: {first: 3, count: 40}, protocol: udp, rate: 100, reply_delay: 30ms}
expect:
  first: &limits {max_refused_fraction: 0, max_failed_fraction: 0}
  second: *limits
  third: *limits
  neighbours: *limits
