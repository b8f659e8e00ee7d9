# Throttled agents get twice, and then four times, the 5,000 connections/s that they can carry. The
# agents must refuse the heavy tenants' excess, and nothing else.
name: overload-hosts
seed: 4
duration: 26s
warmup: 3s
topology:
  controllers: 1
  borders: 3
  hosts: 4
  tenants:
    - {name: quiet, count: 10, vms: 40}
    - {name: heavy, count: 10, vms: 40, addresses: 4, gateway: {reuse_delay: 5s, min_ports_per_vm: 1024}}
traffic:
  - {name: quiet, tenants: quiet, rate: 200, source_skew: 0.5, destinations: {count: 1000, skew: 1.1},
     lifetime: {median: 2s, p99: 8s}, exchange_interval: 500ms, start: 2s}
  - {name: unloaded, tenants: quiet, rate: 200, source_skew: 0.5, destinations: {count: 1000, skew: 1.1}, stop: 2s}
  - {name: flood-2x, tenants: heavy, rate: 10000, source_skew: 0.5, destinations: {count: 10000, skew: 0.8},
     request_bytes: 200, reply_bytes: 1000, start: 2s, stop: 10s}
  - {name: flood-4x, tenants: heavy, rate: 20000, source_skew: 0.5, destinations: {count: 10000, skew: 0.8},
     request_bytes: 200, reply_bytes: 1000, start: 14s, stop: 22s}
  - {name: recovered, tenants: heavy, rate: 2500, source_skew: 0.5, destinations: {count: 10000, skew: 0.8},
     request_bytes: 200, reply_bytes: 1000, start: 24s}
faults:
  - {at: 0s, action: throttle, target: host, count: all, mbit_per_second: 45}
expect:
  quiet: {max_refused_fraction: 0, max_failed_fraction: 0}
  flood-2x: {min_refused_fraction: 0.3, max_refused_fraction: 0.65, max_failed_fraction: 0.01}
  flood-4x: {min_refused_fraction: 0.6, max_refused_fraction: 0.83, max_failed_fraction: 0.01}
  recovered: {max_refused_fraction: 0, max_failed_fraction: 0}
