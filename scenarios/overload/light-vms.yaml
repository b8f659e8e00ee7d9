# 1,600 VMs that each open under 10 connections a second give throttled agents three times their capacity.
name: overload-light-vms
seed: 4
duration: 14s
warmup: 2s
topology:
  controllers: 1
  borders: 3
  hosts: 4
  tenants:
    - {name: quiet, count: 10, vms: 400}
    - {name: heavy, count: 10, vms: 1600, addresses: 4, gateway: {reuse_delay: 5s}}
traffic:
  - {name: quiet, tenants: quiet, rate: 200, destinations: {count: 1000, skew: 1.1}, lifetime: {median: 2s, p99: 8s}, exchange_interval: 500ms}
  - {name: flood, tenants: heavy, rate: 15000, destinations: {count: 10000, skew: 0.8}, request_bytes: 200, reply_bytes: 1000, start: 1s, stop: 11s}
faults:
  - {at: 0s, action: throttle, target: host, count: all, mbit_per_second: 45}
expect:
  quiet: {max_refused_fraction: 0.03, max_failed_fraction: 0}
  flood: {min_refused_fraction: 0.5, max_failed_fraction: 0.01}
