# The whole region at peak: 1.5 million new connections/s, 25 million live. The warm-up outlasts the
# reuse delay, so holds expire and ports are reused throughout the measured time.
# It needs 32 cores: see docs/performance.md.
name: region-peak
seed: 1
duration: 30s
warmup: 75s
topology:
  controllers: 3
  borders: 16
  hosts: 3000
  hosts_per_process: 215
  tenants:
    - {name: tenant, count: 800, vms: 60000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - name: tcp
    tenants: tenant
    protocol: tcp
    rate: 1410000
    source_skew: 0.5
    destinations: {count: 10000, skew: 1.26}
    lifetime: {median: 13s, p99: 80s}
    request_bytes: 200
    reply_bytes: 1000
  - name: udp
    tenants: tenant
    protocol: udp
    rate: 100000
    source_skew: 0.5
    destinations: {count: 1000, skew: 1.1}
    lifetime: {median: 5s, p99: 30s}
    reply_bytes: 200
unsolicited: {rate: 1000}
expect:
  tcp: &limits {max_refused_fraction: 0.00005, max_failed_fraction: 0.00005, max_setup_p99: 5ms}
  udp: *limits
expect_cluster: {min_connections_per_second: 1500000, min_live_connections: 25000000}
