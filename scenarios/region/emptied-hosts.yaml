# Half of the hosts, with 20 VMs each, are emptied at once. It fits one machine.
name: emptied-hosts
seed: 1
duration: 28s
warmup: 6s
topology:
  controllers: 3
  borders: 2
  hosts: 200
  tenants:
    - {name: tenant, count: 50, vms: 4000, vm_skew: 0.4, addresses: [1, 8]}
traffic:
  - {name: tcp, tenants: tenant, protocol: tcp, rate: 3000, source_skew: 0.5, destinations: {count: 10000, skew: 1.26}, lifetime: {median: 13s, p99: 80s}, request_bytes: 200, reply_bytes: 1000}
  - {name: udp, tenants: tenant, protocol: udp, rate: 200, source_skew: 0.5, destinations: {count: 1000, skew: 1.1}, lifetime: {median: 5s, p99: 30s}, reply_bytes: 200}
faults:
  - {at: 16s, action: migrate_vms, target: host, count: 100, announce_before: 15s}
