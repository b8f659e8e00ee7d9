# Four VMs on one address query one resolver. In 30 s they send more queries than the address has
# ports, so an answered query must not keep its port for udp_timeout.
name: dns
seed: 4
duration: 30s
topology:
  borders: 1
  hosts: 2
  tenants:
    - {name: shop, vms: 4, addresses: 1}
traffic:
  - {name: queries, tenants: shop, protocol: dns, rate: 3000, request_bytes: 40, reply_bytes: 120}
expect:
  queries: {max_refused_fraction: 0, max_failed_fraction: 0}
