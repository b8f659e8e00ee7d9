# Long holds

Fixes N44, N99, N131, N141, N152, N174, N222, N230, N241, N300 to N303, N310, N312, N314 and N340. Testers were models.

## Problem

A packet of an old UDP stream and a reply to a new flow can be identical. Release 0.2.0 gave a tuple to another VM after 180 s of
silence, and tried to prove that the silence was real. Each way of losing packets needed a monitor of its own:

| Loss | Monitor | What it still missed |
| --- | --- | --- |
| One healthy border's share (N44) | 12 probes per border, address and hold | Holds of 4 s or less |
| A border's own queue (N103, N222) | Drop reports in the probes' answers | An episode that no probe met |
| Some paths of a bond (N131) | Repeating a lost probe on its path | A fraction f with probability e^(-12 f): 69% for one of 32 paths |
| Large packets (N152, N174) | Padded probes | A black hole for DF, and dropped fragments |
| Beyond the router (N99, N141) | The borders' packet counts, with files and gossip | Receive-only VMs, and some restarts |

N241 needed no fault: the borders drop fragments without a checksum by design. No finite set of probes covers every peer's packets.

## Decision

Use what the old holder did see. A flow that was a stream gets a hold of 24 h on its tuple alone, which travels with the port.

**Evidence** is eight bits of the record's control word, which each packet already replaces, so it costs no further atomic operation.

The first plan was one rule: the two directions did not stop within a second of each other. A tester showed that loss itself stops
both directions together if the VM acknowledges each packet, and so does the deletion of a VM (N300, N301). The rule is now inverted: a
flow gets no hold only if its packets are those of a completed exchange. That cannot be improved. A stream that alternates strictly with the VM's
packets, and whose loss begins just as the VM stops, is the same sequence as a series of requests and replies.

- QUIC ends with the client's packet, and answers one request with many, so the general rule would hold nearly every connection. It
  has a weaker rule, since a QUIC peer stops by itself. At first the port 443 alone selected that rule, and a tester's acknowledged streams on it
  reached another VM (N310). A flow's first packet must now have QUIC's long header too.
- A first version took any late inbound packet on port 443 for a stream, which matched every response that follows its ACK by a second.
- A first version reported a ping whose request was in flight during a sweep. Only UDP keeps that rule, for streams that outlive their host.
- Stray packets of a probation get no long hold. Anybody could otherwise reserve a resolver's tuples for a day with spoofed packets.

**Echoes** (N314). A two-way ICMP stream has the timing of a ping, and reached another VM in 19 of 62 cases. Its content differs: a ping's reply repeats a
request (RFC 792). The record keeps digests of the last five requests in the words that TCP uses, and any other reply on a sustained flow is evidence. Holding every
ping with many requests was rejected: a monitor that runs `ping -c 4` each minute would reserve all of its VM's ports toward that address within hours, and a peer that
only repeats requests has no data of its own to send.

**QUIC cannot be fixed this way** (the rest of N310). A connection ends with an encrypted CONNECTION_CLOSE of the client, and an interrupted stream with an encrypted
acknowledgment of the same size, so both flows are the same sequence of observable packets.

| Option | Why not |
| --- | --- |
| Hold every QUIC flow | A hold is 480 times as long as the usual 180 s. In `quic.yaml`, an agent that held every answered flow refused 25% of the second crawler's and 99% of the third's (one run). |
| Hold those of 2 s or more | That scenario refused none (one run), but it has only 18 s of crawling. About 3% of its flows are that long, so crawlers in turn would reserve an address in about 6 minutes (extrapolated). A shorter stream still has no hold. |
| Accept only long headers until the next flow's handshake has a reply | The stream may resume later, and the next flow need not be QUIC. |
| Filter by connection ID | A client may choose an empty one, and changes it in encrypted frames. |
| Read the idle timeout from the Initial packet | It needs AES and a TLS parser in the kernel program, and shows only what the peer should do. |

A flow of 2 s or more that the agent cuts off, as for a deleted VM, is held, because that is no end by the client. What remains is the assumption that a QUIC peer without acknowledgments stops within `udp_timeout` plus `reuse_delay` (RFC 9000, section 10.1).

**Representation.** One entry has a destination, an owner, an end time and a bit for each of 64 adjacent ports. It belongs to ports
and not to a block, so slices, other block sizes and removed addresses need no code. Above 32 entries per group, the largest class is merged:
first older owners, then the address or the port, then both. DNS never merges with other UDP, so a media server cannot cost the next VM its name resolution.
Above 262,144 entries in the region, an address with over 2,048 keeps 6 per group.

The agent and the log merge in different orders. At first the agent reported only its exact holds, and took a later stream for covered by a merge that the log
lacked: a reviewer, a model, measured 1,017 of 60,000 missing (N340). The agent now reports its merges too.

**The owner** is the guest that had the stream, which may reuse the tuple. Without it, one VM that keeps returning to one server would in
a day reserve its whole pool against itself.

**The kernel** gets a Bloom filter of 16 bytes per range, in the bucket's padding, and leaves the rest to the agent. Importing `Foreign` records was rejected: the
sweep would count them as demand, so a new VM would request one held block after another, and an idle VM would be swept for a day.
With blocks above 64 ports the filter is coarse: 50 holds hid 55% of a block of 1,024 from the kernel. The agent still uses those ports.

**Reports are early.** The sweep that first sees the evidence saves the hold in the checkpoint and sends it to the log, while the flow is live (N303). The record stays
until the save, and the release waits for the log. A batch has a random ID, because a successor would take a predecessor's sequence number for its own.
End times are rounded up to 1/16 of the delay, so a lasting stream costs one entry in 90 minutes.

**Expiry** uses a clock in the log, which each leader advances by its monotonic clock from the last committed value. A wrong wall
clock has no effect, and a change of leader loses up to 60 s, which only lengthens holds. [The model](../../models/long_holds.pml) has a counterexample for
each of six weakened rules.

**A reissued block** (N230) has a probation unless its VMs have had a `guest_id` from the start (N312), or the host still has the old lease's records. The cost is 3 minutes
without UDP other than DNS, after a reboot in a short pool. A probation from the change of guest was tried earlier, and missed a change before the reboot.

**Every hold lasts 5 s** (N44), unless its tuple has a long hold. Applying that to a restarted hold too had refused 39% in `reassignment-after-release`.

## What no design can do (N341)

Take two runs in which a VM sends one datagram and nothing arrives for a hold. In one the peer never sends, and in the other it streams and all is lost. Every node has the same
inputs in both, so it gives the tuple to another VM in both or in neither, and the next packet is then identical to a reply. Only the second choice is safe, and it means a hold of a day for every
unanswered datagram: 300 one-way sockets a second, as in N253, would reserve an address toward their server in under 4 minutes. The same argument applies to a host that
dies before its report, since P4 lets a stream begin while no controller runs. `tests/assumptions` shows the first case, and those of N310 and N305.

| Option for a dead host | Why not |
| --- | --- |
| Hold all UDP tuples of its blocks | In a full pool, a reboot would cost its VMs their UDP for a day. |
| The same only while the pool has room | The pool may fill during that day, and a zone's loss would reserve a third of the leased blocks. |
| A signal from the kernel program at the first evidence | It shortens the window from up to 10 s to about 1 s, for a sweep each second of every VM with a stream, and closes nothing. |

A host that was only cut off now reports its holds on revoked blocks even after they have become free.

## Measurements

Real clients through a dev cluster, with a relay that delays UDP replies by 30 ms; one run each.

| Traffic | Flows | Long holds | With 1% loss each way |
| --- | --- | --- | --- |
| QUIC (ngtcp2), 20 KB | 298 | 0 | 3 of 300 |
| QUIC, 3 MB | 40 | 0 | 1 of 40 |
| DNS (dig) | 496 | 0 | 0 of 510 |
| NTP (chronyd) | 120 | 0 | 0 of 121 |
| `ping -c 4`, no delay | 100 | 0 | 1 of 100 |

In `scenarios/ports/quic.yaml`, three crawlers in turn need 711 of 1,008 blocks toward one server. None of their 126,000 flows, and none of 4,213
of 40 neighbours, was refused. Nor was any flow in `crawler` (120,032), `tenant-storm` (1,203,731) or `oversubscribed` (5,039).

## Deleted monitors

`PartialLossMonitor`, `RecentDrops` and padded probes are gone. A host now sends
one probe per address in 5 s, whatever the number of borders. `ReplyLossTracker` owns the rest, which other promises need:

| Kept | For |
| --- | --- |
| Address probes, unreachable borders, stalls | An outage resets no idle connection (P4), and ends no probation (S11) |
| A border that lacks the lease | Its VM never hears the stream, so there is no long hold |
| Overflows and flood limits of the tunnel socket | Probations. They need no probe. |

The cost: a peer that no VM has ever heard as a stream, because its path was dead from the start, is no longer covered by a sample of probes (N341).

**Deleting `UplinkMonitor` and `ReplyPathMonitor` too was a mistake (N303), and they are back.** Their tests passed without them only because each
test's VM had heard its stream, and had lived to report it. A stream that is too young to be reported when its host dies has only its
block's probation. With a reboot and an outage beyond the router throughout the probation, 40 of 65 streams that were heard for under
1 s reached another VM, against 0 of 85 on 0.2.0. The two monitors send no probe while all borders work. With a loss that no probe notices, 0.2.0
misdelivered 57 of 61, and that case remains.

Rejected instead of restoring them: letting a probation advance only while internet packets arrive. A region whose only traffic is the
UDP that the probation refuses would never end it.
