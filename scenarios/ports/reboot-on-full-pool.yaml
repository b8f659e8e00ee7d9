# The floors take all 63 blocks, and a host reboots. Its VMs connect again long before the
# quarantine of their old blocks would end, with TCP and with UDP.
name: reboot-on-full-pool
seed: 4
warmup: 2s
duration: 8s
topology:
  borders: 1
  hosts: 3
  tenants:
    - {name: shop, vms: 63, addresses: 1, gateway: {block_size: 1024, min_ports_per_vm: 1024}}
traffic:
  - {name: before, tenants: shop, rate: 200, stop: 1s}
  - {name: tcp, tenants: shop, rate: 200, start: 5s}
  - {name: udp, tenants: shop, protocol: udp, rate: 200, start: 5s}
faults:
  - {at: 2s, action: kill, target: host, indexes: [0], for: 1s}
expect:
  tcp: &limits {max_refused_fraction: 0, max_failed_fraction: 0}
  udp: *limits
