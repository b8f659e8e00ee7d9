# One agent process gets more new connections than its core can translate. It must refuse the excess
# and keep every established flow. Run it with --hosts-per-process 300 on at least 16 cores.
name: region-overload
seed: 1
duration: 20s
warmup: 2s
topology:
  controllers: 3
  borders: 4
  hosts: 300
  tenants:
    - {name: tenant, count: 400, vms: 6000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - name: steady
    tenants: tenant
    protocol: tcp
    rate: 1000
    vms: {first: 0, count: 1000}
    destinations: {count: 1000, skew: 1.1}
    lifetime: {median: 5s, p99: 30s}
    exchange_interval: 1s
  - name: flood
    tenants: tenant
    protocol: tcp
    rate: 900000
    vms: {first: 1000, count: 5000}
    destinations: {count: 10000, skew: 0.8}
    lifetime: {median: 2s, p99: 10s}
    request_bytes: 200
    reply_bytes: 1000
    start: 0s
expect:
  steady: {max_refused_fraction: 0, max_failed_fraction: 0}
  flood: {min_refused_fraction: 0.01, max_failed_fraction: 0}
