# Endpoint-independent mapping

**Problem.** Hole punching needs a UDP socket to keep one public port toward all peers. The flow table finds a flow only by its whole
tuple, is shared with kernel programs without locks, and keeps its layout across an upgrade.

## Where the mapping is

| Option | Verdict |
| --- | --- |
| The port is a hash of the socket | Argued: it changes whenever a block opens or closes, and two sockets can get one port. |
| A second private index entry that points to any flow of the socket | Argued: it must be redirected when that flow ends, moves or migrates, and nothing keeps a second socket off the port. |
| A map in the agent | Argued: every first packet would leave the kernel, and a crash would lose the map. |
| **One more record, with protocol 255 and no remote endpoint** | Chosen. |

The record's private key finds the port, and its public key makes the port exclusive, by the claims that flows already use. Table moves,
reloads, crashes and migrations carry it like any record. All mappings are one "destination", so the demand planner counts them unchanged.
The flag shares the byte of `has_flow_log`. It is set only once every agent has the feature.

No packet refreshes a mapping, so established flows cost nothing more. A sweep collects the live flows' endpoints, and then removes the
mappings that have none and were not used to open a flow within 30 s or `udp_timeout`.

P1 does not depend on any of this: a mapping only proposes a port, and the flow on it is rated, claimed and held as before. Kernel programs use
a mapping only on an open range, so S6 holds for the old reason. The agent also uses one on a closed range, which the sweep cannot find
idle while it has the mapping's record.

## Decisions

- **Only UDP.** TCP would pay a port per connection for nothing, because the NAT permits no simultaneous open.
- **A held tuple gets another port, for that flow only.** A refusal could last 24 h and would also break ordinary client traffic, while ICE falls back
  to a relay. Moving the whole mapping would invalidate the address that the socket has told its other peers. A new mapping
  avoids the ports that are held toward its first destination, since that is usually the STUN server.
- **A VM without a free port is refused** instead of sharing one (RFC 4787, REQ-11). The next sweep then ends the flows that the default mode would
  evict. Ending them whenever the pool is short was rejected: it would shorten the timeout of VMs that have ports left.
- **A slice** holds mappings like a block. The alias of a slice that a migration leaves behind gets no new flow (S13), so those flows are unmapped.
  The first version replaced the mapping there, which also lost it whenever the source was briefly silent.

## Measurements

[The manual](../../docs/performance/translator.md#mapping) has the cost with the option. Without it, by Callgrind, against the parent commit:

| Benchmark | Change in instructions |
| --- | --- |
| `established_packet` | None |
| `new_flow` (TCP) | +0.1% |
| `udp_flow` | +3.3%, nearly all of it two tests of the flag per record in each sweep |

The first version cost 4.4% and 10%. `open_flow` had outgrown the short path's inline threshold, and a reference to the sweep's copy of a
record kept that out of registers.

At 500 new sockets a second, a flow took 21 µs, because the planner kept the VM's ports 98% full: unlike a flow, a mapping leaves no held record that
counts as demand. A headroom of 1/8 gave 15 µs (one run each). The rest is the search of the VM's first address, which 62,500 sockets fill.
Linux has only 28,232 ephemeral ports by default, so the benchmark now opens 200 a second. The kernel program's time was not measured.

## Not done: fragments without a UDP checksum

IPsec NAT traversal omits the checksum, so its fragmented replies are [dropped](../bugs/flows/W09-inbound-fragment-splice.md). The proposal was to deliver them
if one VM alone talks to that peer from the address. A border cannot know that. It has no flows, and a splice needs exactly the first fragment
that it never saw. Even an address whose leases all have one owner proves nothing, because the border's lease map may lag behind a grant, and only
the agent knows the VM's guests. It would need addresses that the log reserves for one guest.
