# Peers that outlast a quarantine

**Problem.** The audit recorded a datagram that reached another VM. Its host had been killed, and the
server kept sending through the block's quarantine. Borders drop such packets, so the next holder had no
stray record and gave the tuple to a new flow. We first listed this under the physical limit on late
packets. That was wrong: the peer was never silent, so the NAT had the evidence. A schedule written for
the case then misdelivered 588 and 920 packets on the two packet paths. An address move did the same
across tenants with no failure at all, because a holder whose holds never end is revoked.

## Options

| Option | Outcome |
| --- | --- |
| Borders extend the quarantine on any packet | Rejected without building. One packet a minute would keep a block out of the pool, and proving silence needs reports from every border, with the rounds of S7 again. |
| Every new lease listens first | Rejected. UDP could not grow for 60 s. |
| A fifth block state, in which a host only listens | Rejected. It needs its own share accounting, and after a restore TCP would wait as well. |
| Mark revoked ports in the lease map. The next holder uses the block for TCP at once, and for UDP and ICMP after `reuse_delay`. | Built as S11. It only adds a restriction to S7, so the fencing model is unchanged. |

## Details that the first sketch missed

- **Avoiding marked blocks is not enough.** They would accumulate until every free block had a mark, and
  then a restarted host would have no DNS for a minute. Grants therefore carry marked blocks as spares.
  Under pressure there are no spares, so TCP demand takes marked blocks first. Otherwise a crawler that
  restarts would take the others, and leave the light users a reserve of marked ones.
- **A UDP shortage would request the whole pool** if every grant were marked. The controller says when no
  other block is free, and the agent refuses instead.
- **Stray records must not pin the block,** or scanners could. A release says whether the block has been
  silent, and otherwise the mark stays.
- **Marks belong to ports, not blocks.** An address can be removed and return with another block size.
- A full stray table stopped refreshing the records that it already had. Found by reading.

## What the simulation added

The deterministic simulation had only single late copies. With peers that repeat a reply for 20 s, a
build without probation fails 6 of 2,000 seeds. The build with it still failed 4 of 20,000, one of them
among those 6. All four had a border that was added while a host lacked the new membership. The agent
dropped that border's packets as undeclared, before the translator saw them, and the hold ended. Such
packets are still dropped, but now restart holds. The 20,000 seeds then passed.

## What the audit added

The probation first lasted for the `reuse_delay` of the address's current gateway. We had noticed that, and
accepted it as the operator's choice. The audit moved an address from a gateway with 5 s to one with 1 s while
a peer sent every 1.5 s, and the new tenant received 10,346 datagrams. One tenant's setting must not
weaken another's protection, so the mark now carries the delay of the gateway that had the flows.

It also flooded a host whose agent had 2% of a core. The stream's packets were lost in the socket, the holds
ended, and the next VM received 100 datagrams. Each 100 ms in which the tunnel socket loses a datagram now
counts toward no UDP or ICMP hold. (The first fix stopped the only clock, so a flood would also have exhausted
TCP ports. Datagram holds now have their own queue and clock.) Restarting every hold on any loss would be stricter, but one lost datagram a minute
would then keep all UDP ports held.

Its third case declared an address again that a restored backup lacked: 18,152 datagrams reached the next tenant.
After a forced epoch, every new address now starts marked. That costs a new gateway its first minute of UDP for
the rest of the cluster's life. No time limit is safe, since a peer may send for any length of time.

## Marks of removed addresses

A removed address kept its 0.5 KB bitmap in every controller, border and snapshot, without limit.

| Option | Outcome |
| --- | --- |
| Expire the marks, or evict the oldest | Rejected: it breaks S11 for a peer that is still sending. |
| Keep only the address and its delay | Rejected: 64 times smaller, but still unbounded. |
| Keep 8,192 exactly (4 MB, more than all addresses of the reference region), then mark every added address, as after a restore | Built. The snapshot gains one optional field, the longest discarded delay. Without it, a returning address would get only its new gateway's delay, which is the audit's first case again. |
