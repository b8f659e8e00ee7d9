# The UDP flows of two VMs to one server fill their address. From 30 s on, each evicts its own idle flows.
name: idle-flow-eviction
seed: 1
duration: 33s
topology:
  controllers: 1
  borders: 1
  hosts: 1
  tenants:
    - {name: shop, vms: 2}
traffic:
  - {name: datagrams, tenants: shop, protocol: udp, rate: 2500}
