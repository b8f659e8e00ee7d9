# A quiet tenant shares a host with one that floods the slow path, scans, requests and releases blocks
# without end, and fills the flow table. Each phase has its own quiet class, whose set-up p99 should stay
# within twice that of `alone`. Run it with --packet-path tap --agent-argument=--max-flows=100000.
name: overload-neighbors
seed: 4
duration: 40s
warmup: 2s
topology:
  controllers: 1
  borders: 1
  hosts: 1
  tenants:
    - {name: quiet, count: 10, vms: 20}
    - {name: pinger, vms: 1, addresses: 8, gateway: {icmp_timeout: 1s, reuse_delay: 1s}}
    - {name: scanner, vms: 1, addresses: 8, gateway: {tcp_transitory_timeout: 2s, reuse_delay: 1s}}
    - {name: burster, vms: 1, addresses: 8, gateway: {reuse_delay: 1s}}
    - {name: filler, vms: 1, addresses: 8}
traffic:
  - {name: alone, tenants: quiet, rate: 500, destinations: {count: 1000, skew: 1.1}, stop: 6s}
  - {name: beside-pings, tenants: quiet, rate: 500, destinations: {count: 1000, skew: 1.1}, start: 6s, stop: 12s}
  - {name: beside-bursts, tenants: quiet, rate: 500, destinations: {count: 1000, skew: 1.1}, start: 14s, stop: 26s}
  - {name: beside-scan, tenants: quiet, rate: 500, destinations: {count: 1000, skew: 1.1}, start: 26s, stop: 32s}
  - {name: beside-filler, tenants: quiet, rate: 500, destinations: {count: 1000, skew: 1.1}, start: 34s}
  - {name: pings, tenants: pinger, protocol: icmp, rate: 30000, destinations: {count: 50000}, start: 6s, stop: 12s}
  - {name: bursts, tenants: burster, rate: 20000, burst: {every: 3s, for: 500ms}, start: 14s, stop: 26s}
  - {name: scan, tenants: scanner, rate: 15000, destinations: {count: 50000}, unanswered_fraction: 1, start: 26s, stop: 32s}
  - {name: filler, tenants: filler, protocol: udp, rate: 30000, destinations: {count: 50000}, start: 34s}
expect:
  beside-pings: {max_refused_fraction: 0, max_failed_fraction: 0}
  beside-bursts: {max_refused_fraction: 0, max_failed_fraction: 0}
  beside-scan: {max_refused_fraction: 0, max_failed_fraction: 0}
  beside-filler: {max_refused_fraction: 0, max_failed_fraction: 0}
