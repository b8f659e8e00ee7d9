# The OVN connector

## Problem

OVN sends a router's shared SNAT through one gateway chassis. Before the connector, one VM needed a hand-built TAP, logical port and route, and
then lost its tenant's other subnets. NAT traffic must pass the port's security and ACLs in both directions, leave on the VM's own chassis, and obey P1
although OVN forwards by address and reuses addresses.

## Where the agent joins

Only the chosen option was built. The others were rejected from the sources of OVN 23.03.1 and Neutron.

| Option | Result |
| --- | --- |
| The agent on the VM's own port | It bypasses the ACLs (N243). With only the replies delivered there, conntrack sees half of each flow. |
| A NAT port on the tenant's switch | The guest would need a route to it, and Neutron owns that switch. |
| One local port for each router, and a bridge of ours that splits by address | Fewest rows, but only a running connector would keep a reused address from its predecessor's flows. |
| A bound port for each VM | A migration would wait for a second binding. |
| **A `localport` for each VM on a transit switch, and a router policy** | It exists on every chassis, so the destination connects it in advance. |

The policy matches `outport`, which routing has chosen by then. So east-west traffic to a subnet that the connector has not seen stays in OVN.

## Naming the VM

| Option | Result |
| --- | --- |
| Its address | A successor gets the replies until the connector acts. As a mutant of the ACL or of the policy, it fails two or three tests. |
| `is_chassis_resident("port")` | It is false on an additional chassis, so a migrated guest would have no egress until Neutron changes the binding. |
| **The address set of a port group with that port alone** | The group's reference is weak, so the deleting transaction empties the set. It costs each chassis two address sets for each VM. |

The agent therefore need not probe for the guest, which would also stop the fast path 0.8 s after the agent's death. The name `blocknat-dedicated.ID`
tells it so. Its ARP queries do not cross the router, so the chassis's process sends the answer when a guest has arrived. `arp_proxy` would have
answered before that, and switched an announced migration early.

## Without a running connector

**Address pairs and routes (N471).** A policy sees neither the sender's port nor its MAC address, and a match cannot negate `inport`. On the tenant's switch, the ACLs
must not share a stage with security groups. They were first `to-lport`, which has exceptions of OVN's own (N650), and are now `apply-after-lb`. There, one ACL for each switch drops the served addresses toward the internet, and
one for each VM allows its own port. That also covers ports that the connector has not seen. The ACL of N546 stays, because no operator's ACL overrides it.
A reply's policy requires the VM's address in `reg0`, where ovn-northd keeps the next hop. That register is no stable interface: if a version moves it, replies are dropped.
With 1,000 ports on overloaded cores, in three alternating runs, a new port's first reply took 870, 1,369 and 1,390 ms before, and 621, 1,140 and 1,328 ms after. All flows after a start took
2.3, 6.7 and 10.8 s before, and 9.7, 5.6 and 8.9 s after. The noise exceeds any difference. 10,000 ports were not measured again.

**The router's match must imply the switch's (N577).** A second ACL for multicast frames would have left ignored routes and load balancers open. Each policy toward a NAT port
instead requires the router's MAC address, and two policies for each router keep back the destinations that the ACL omits.

**A port's next instance (N470) stays open.** Of OVN's rows only `neutron:device_id` tells it from a reboot or a migration, and no match reads an external ID.
Only the first option was run. The others were rejected from ovn-nb(5), ovn-sb(5) and the agent's documented behavior.

| Option | Result |
| --- | --- |
| The port's stateful security group | It drops the old replies once ovn-controller has released the port, on the same chassis and on another. A test shows it. It does not help a port that admits them as new connections. |
| An ACL of ours that requires an established connection | Conntrack does not migrate, so a silent guest would lose its flows. |
| The port, its MAC address, or the agent's ARP probe | The next instance has the same ones. |
| `is_chassis_resident` | It is true again on the same chassis, and false at a migration's destination. |
| `options:iface-id-ver` | It controls the VM's own binding, and whoever plugs the interface must set it. |
| A lease that the chassis's process renews | It ends every flow of a chassis in a longer outage of that process, and an instance that arrives within the lease still gets the replies. |
| The agent watches the guest's TAP as well as the veth | This could close it for kernel devices, though not for vhost-user. It needs a change of the agent, and was not built. |

## Where the setting is

The first plan was a key in the router's `external_ids`. Neutron's `update_router` replaces that whole column, so a tenant who renames a router would have
removed it. The transit switch holds it instead. Neutron's current sync skips router ports, routes and port groups without its own keys; whatever
another version deletes is restored. No real Neutron was run: the tests write the rows as it does.

## Wrong guesses

- That the address set was enough. An independent tester (a model) found N543 to N546 within six minutes of the first version.
- That installing `ovn-host` for the tests was harmless. Every agent on the machine then moved to port 16081. The agent now also needs Open vSwitch's database.
- That the connector would be the slow part. With 10,000 ports it is ovn-northd 23.03, which recomputes everything at each change, and a new VM takes two
  such rounds. [The manual](../../docs/performance/ovn.md) has the figures. Fewer rows for each VM would help most, and need another way to name it.
- `set-gateway` first read the whole database, as `list` does, which took 7.6 s with 10,000 ports. It now monitors one router's rows.

## Earlier runs

On the same busy machine, the first version had announced migration gaps of 15 ms (13-192) against OVN's 15 ms (12-134), and uploaded 331 Mbit/s against 418.
Before the last fixes, a new port among 10,000 took 5.5 s (2.9-6.1), and 2.6 s (2.5-3.5) through OVN's SNAT. The slower single flow was not profiled. With the user-space
datapath the connector turns off its veth's offloads, which is one candidate.
