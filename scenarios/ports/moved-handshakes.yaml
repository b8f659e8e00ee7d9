# Late replies hit the next handshake on their tuple. The VM's table is too large to search for each
# of them, so the agent moves those SYNs to other ports (journal/bugs/tests/N365-checker-ignores-resets.md).
name: moved-handshakes
seed: 1
duration: 8s
topology:
  controllers: 1
  borders: 1
  hosts: 1
  tenants:
    - {name: shop, vms: 1, gateway: {max_ports_per_vm: 256}}
traffic:
  - {name: idle, tenants: shop, rate: 20000, destinations: {count: 5000}, lifetime: {median: 1h}, stop: 2s}
  - {name: short, tenants: shop, rate: 5000, start: 2s, lifetime: {median: 1ms, p99: 300ms}, late_reply: {fraction: 0.6, after: 25ms}}
