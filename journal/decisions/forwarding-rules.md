# Forwarding rules for VMs without a bridge

Fixes N242, N243, N260, N346 and N347.

**Problem.** `iifname vnet0 tcp dport 25 drop` in a `forward` chain is how an operator filters a routed guest. NAT traffic
never entered the host's IP stack, so the rule matched nothing. A tester, a model, found 19 of 22 forms of rule bypassed that a NAT of
nftables obeys.

| Option | Result |
| --- | --- |
| Refuse the VM | Any host with Docker or libvirt has such chains. |
| A private bridge with `br_netfilter`, or a VRF | The rules would see that device's name instead of the VM's interface. |
| Evaluate the rules in the agent | Sets, connection tracking and extensions would have to be copied. |
| **The host routes between the interface and its gateway port** | Chosen. The NAT's end of the pair is unchanged, so both packet paths work. |

Only the last was built.

## What routing breaks

| Problem | Solution |
| --- | --- |
| It replaces a request's source MAC address, which identifies the guest. | The mark carries a hash of it, and a dynamic map restores it at the port's egress. |
| A reply needs a neighbor entry, and ARP could resolve another station. | A permanent entry for the known guest. A new guest's packets wait one pass for it. |
| With forwarding on, a guest could reach the underlay, where the tunnel is not authenticated. | A blackhole routing rule and an nftables rule each prevent that, so a flush of either is harmless. |
| A host may already route between its VMs. | Only packets for the gateway's MAC address get the mark that selects the agent's table. |
| The host may route the VM's address to another guest. | The port's packets never reach the main table, and may leave only through the VM's interface. |
| Connection tracking would join the fragments and connections of VMs with one address. | Each VM gets a zone, but only if the host's rules track connections, since the zone would turn that on. |
| An earlier routing rule of the host took the packets, as a tester found (N311). | The agent moves its rules before the first one. Fixed priorities of 1 and 2 would reverse the order of rules that are added without one. |
| The host takes the packets for its own addresses. | Such a VM is refused. |

Failed attempts:

- Carrying the address itself in the mark and the priority. nft 1.0.6 refuses to write a mark to a raw payload.
- `ether saddr set` in an egress chain. nft 1.0.6 adds a test of the input interface's type, which never holds there.
- Turning forwarding on with the value 2, to notice when the operator later writes 1. Netlink refuses it on Linux 7.3.
- Requiring the mark in the port's routing rule too. `rp_filter` looks up the reverse route without it, and dropped every request.

## Errors that the host generates

A reviewer, a model, found that the host routes the ICMP error of a `REJECT` by its main table, so another tenant's VM with
the same address read the quoted payload (N346). Eleven forms leaked without a bridge, among them resets, IP options, a TTL
of 0, a smaller MTU and rejected replies. Five leaked on a bridge with `br_netfilter`.

| Option | Result |
| --- | --- |
| Route the error by the packet's mark | Needs `fwmark_reflect`, which changes the whole host, and a mark that the host's rules would see. |
| Identify it by its conntrack entry | Turns connection tracking on, and misses the raw chains. |
| Record every NAT flow in a set | An unbounded set, and an update for each packet. |
| Drop every error that quotes a VM's address | Also drops the errors for the VM's traffic with the host. |
| **That, with exceptions** | Chosen, and the only one built. Address pairs that were seen outside the NAT are exempt, as is an error through the interface of the only routed VM with its address. |

A full set drops errors and leaks none. A routed request with a foreign source or a destination of the host is dropped before the
host's rules. The cost is one more prerouting chain with a route lookup for each request, which was not measured.

Limits: a VM on a bridge with `br_netfilter`, or with a shared address, gets no errors for packets that the host forwards
outside the NAT either. On such a bridge, an error for a forged source goes to that source, as for any other bridged frame.
The packets of `synproxy` and `dup` rules are not confined. A reassembly timeout's error passes the same chain, and has no test.

Zones were the interface index modulo 32,768, so two VMs could share one (N347). A newer VM with the same address now takes the
next free zone. It moves back when the older one leaves, and a stateful firewall then sees its connections as new.

## Which VMs move

Three alternating runs of `bench.agent.attachments --only paths`, with everything on one core of a busy machine:

| Path | UDP round trip, µs | TCP up, Gbit/s | TCP down, Gbit/s |
| --- | --- | --- | --- |
| `direct` | 20.2, 20.5, 18.8 | 14.8, 15.0, 16.1 | 14.8, 14.9, 16.3 |
| Routed `gateway_port` | 27.4, 27.1, 24.7 | 12.7, 12.7, 14.8 | 13.6, 12.4, 14.6 |

Routing also puts the VM's flows into connection tracking if the host uses that. `ForwardingRules`
therefore follows the jumps from each base chain, and skips a rule that requires another interface, or that only counts,
accepts or masquerades. Anything that it does not understand concerns every VM, as do more than 4,096 rules in a family, and
any legacy rule in those chains. The rules of libvirt's default network move no VM. Docker's policy `DROP` stops them all, as
it would behind any other router, until the operator accepts the ports.

With `br_netfilter`, `-i` and `-o` match the bridge, so the manual's remedy needs `physdev` (N260). A test runs the manual's commands.

## Open vSwitch

In user space it reads a port through a packet socket, and the port has no master. The agent cannot put itself behind those
rules, so it refuses the VM (N243). The evidence is the datapath's device `ovs-netdev`, and the port's own promiscuous flag,
which a bridge or a capture does not set. Asking OVSDB was rejected, because its socket can be anywhere.

A stopped switch clears the flags, the port's first. The first version lost the evidence in that order, and attached the VM.
A refusal now lasts until the switch runs again without the port. An agent that starts while the switch is stopped cannot know.

**Tests.** `tests/cluster/hosts/test_forwarding_rules.py`, `test_host_errors.py`, `test_open_vswitch.py` and `tests/attachment/forwarding_rules_test.cpp`.
