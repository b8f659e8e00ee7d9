# Light load on Linux servers that close first and so keep each tuple in TIME_WAIT for 60 s. The NAT
# may reuse a tuple long before that, and no connection may stall or fail because of it.
name: time-wait
seed: 4
duration: 15s
topology:
  borders: 1
  hosts: 2
  tenants:
    - {name: shop, count: 3, vms: 6, addresses: 1, gateway: {reuse_delay: 2s}}
traffic:
  - {name: linux, tenants: shop, vms: {first: 0, count: 2}, rate: 50, close: server_fin}
  - {name: rfc1337, tenants: shop, vms: {first: 2, count: 2}, rate: 50, close: server_fin, tcp_rfc1337: true}
  - name: no-timestamps
    tenants: shop
    vms: {first: 4, count: 2}
    rate: 50
    close: server_fin
    tcp_timestamps: false
    tcp_rfc1337: true
expect:
  linux: &limits {max_refused_fraction: 0, max_failed_fraction: 0, max_setup_p99: 900ms}
  rfc1337: *limits
  no-timestamps: *limits
