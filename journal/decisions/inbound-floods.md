# Inbound floods

**Problem.** All replies outside the fast path, and the borders' probe replies, share an agent's tunnel socket. A flood to one
tenant's address therefore lost every tenant's replies on that host. The audit saw up to 3.3 s without an echo reply
([audit.md](../reviews/audit.md)). The first response was to document the loss and weaken the check, on the guess that a fix needs a
queue per tenant. That guess was wrong.

## Options

| Option | Assessment |
| --- | --- |
| A socket per tenant, with `SO_REUSEPORT` steering | Not built. It adds system calls to the normal path, and descriptors to the handover format. |
| Drop unsolicited packets in the tc program | Not built. It does nothing for user space, and the program does not know every flow. |
| A classic socket filter that samples the flooded address, only during a flood | Chosen. It needs no privilege, and Linux counts its drops in `sk_drops`, which already stops UDP and ICMP holds from ending. |

## Measurements

A development cluster with the agent in user space, on a machine with a load average of 150 to 200. Two tenants on one host each
echo 100 UDP datagrams a second during an 8 s flood to the first tenant's address. "2%" stops the agent for 50 ms in every 51. The ranges
cover five alternating runs of each program, of which three precede the rule for a draining backlog (below).

| Agent's CPU | Flood | Other tenant's loss, before | After | Flooded tenant's loss, before | After |
| --- | --- | --- | --- | --- | --- |
| All | About 600,000/s over one block | 0 to 34% | 0 | 0 to 40% | 29 to 72% |
| 2% | 130,000/s over one block | 9 to 76% | 9 to 25% | 23 to 73% | 83 to 93% |
| 2% | 130,000/s to another port | 9 to 77% | 4 to 14% | 16 to 74% | 4 to 15% |

The trade is deliberate: flows that match a limit lose more, and all others lose less. The remaining loss at 2% is probably the queue
that builds up before the first limit.

## Wrong guesses

- Any 50 ms backlog started a limit. In one run the old program lost nothing, while the new one lost 29% of the flooded
  tenant's replies. A backlog that shrinks by a fifth in 50 ms now starts none.
- The read capacity was measured once. After a stall it could be so low that a limit would outlast its flood for as long as a few stray
  packets arrived. The estimate now has a floor and grows by 2% per interval.
- A discard of the expired queue ended the interval, so a slow agent never counted enough packets: the audit saw no limit in 3 of 7
  floods. Expired packets now count.
- A limited flood could keep half of the capacity although replies needed more: the audit saw 26 to 71% of other replies lost under
  a limit. It now tightens while the queue does not drain and it has over an eighth of the packets.
- A review reproduced three more faults in unit tests. With GRO, the filter dropped another address's reply that was merged
  behind a flood packet, so GRO is now off during a limit. Bursts of 32 stray packets, at 3% of the capacity, kept a limit and
  therefore every UDP hold from ending, so a limit now also relaxes after each second without a backlog. No limit relaxed during
  any flood, so 64 stale limits kept a new flood from being limited.
- The capacity estimate was then dropped: its growth let the flood saturate a slow agent again about once a second. A limit now relaxes
  while the reader finds at most two flood packets per wake-up.
- A slow agent had not read 1,024 packets before its queue held 100,000, and discarding those stalled it for 1.4 s. Queued packets now
  count. An interval in which the socket was not read no longer relaxes a limit.
- A reload removed the limits, and the audit saw 3.85 s without an echo reply. They are now part of the handover.

## Borders

Under 115,000 packets/s, a user-space border dropped 4 to 5% of all inbound packets as old, although none waited over 0.1 s.
It took a TUN queue that was not empty for 250 ms as 250 ms old. The timer now restarts after a whole queue's capacity of frames.

The audit then saw 29 to 43% of other hosts' replies lost in a saturated border, and suspected that change. The comparison below
shows no regression, but neither version isolated tenants. A border cannot tell a flood from replies, so it now reads a congested queue
in batches of 2,048 and forwards a fair quarter of each. The table has the loss of two VMs on other hosts behind one user-space border,
during a 4 s flood to one block, in three alternating runs on an idle machine.

| Flood senders | Original | With the restarted timer | With fair dropping |
| --- | --- | --- | --- |
| 1 | 22 to 23% | 0 to 1% | 0 |
| 2 | 28 to 42% | 16 to 47% | 0 to 2% |

The flooded block's own VM lost 20 to 30% with fair dropping, and 0 to 10% with the restarted timer alone.

Those runs had almost no outbound traffic, which hid a fault that a review found: a worker read 32 tunnel datagrams per batch of
2,048, so requests starved. With 7,500 requests/s, in three alternating runs on a machine with a load average of 9 to 20:

| Flood senders | Requests lost | With a tunnel read per 64 inbound packets | Other VMs' round trips lost | With those reads |
| --- | --- | --- | --- | --- |
| 1 | 51 to 52% | 0 | 51 to 53% | 0 to 0.6% |
| 2 | 35 to 40% | 0 | 47 to 56% | 18 to 36% |

Two senders overflowed the TUN queue on that busier machine. Three earlier runs with two senders, beside a build, lost 47 to 52%
with the fix and 55 to 84% without.
