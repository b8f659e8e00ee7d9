# TCP flows under loss and delay

## Problem

In an overloaded peak run ([region-peak.md](../measurements/region-peak.md)), the NAT reset flows at an age of about 80 s while the VM was
waiting for the server's FIN. Does the translator ever end a flow earlier than documented?

## Method

`LossyNetworkTest` connects two model TCP endpoints through the translator. They retransmit with backoff up to 120 s, close
each direction by itself, and reuse one socket for 8 connections. Each link loses up to 60% of its packets, duplicates
20% and delays them by up to 30 s. The test requires that a flow ends only when both endpoints have all data and the FIN,
or after a whole timeout without a forwarded packet, and that a live flow drops no segment that its receiver needs.

## Results

- **One bug, at seed 36.** After a SYN-ACK that the VM did not receive, its retransmitted SYNs were forwarded but did not
  restart the idle timeout. The flow was reset 38 s after its last packet. It is fixed. It cannot explain the report,
  since it affects only the handshake.
- With the fix, 8,000 seeds pass: 52,494 flows closed, and 2,641 opening, 3,590 established and 5,275 closing flows
  timed out. The test suite runs 400 seeds.
- The last group matches the report. Both FINs pass the NAT, the server's is lost before the VM, and the retransmissions
  are lost too. The simulated VM retransmits until 51 s and waits until 102 s, so it is still waiting when
  `tcp_transitory_timeout` resets the flow: a median lifetime of 13 s, some retransmissions, then 60 s of silence.
  `TcpTest.SilenceAfterBothFinsResetsAtTheTransitoryTimeout` shows it. This is documented behaviour. The packets of that
  run were not kept, so the match is an inference.

## Not covered

The link from the VM to the agent keeps its order, as an interface queue does. If it did not, a delayed SYN of an earlier
connection would replace the socket's live flow, because the translator cannot tell it from the SYN of a rebooted VM.
The model endpoints send no resets and use no window scaling; `TcpTest` covers those.

## Comparison with nftables on real stacks

The model endpoints above share their author's assumptions, and missed Fast Open. `tests/cluster/tcp` uses two Linux stacks,
and nftables as the reference. The kernel has no netem and no `nft queue`, so one Python thread relays packets between TUN devices. Each case
has its own server port, and 6,065 cases take about 30 s.

| Option for comparing times | Verdict |
| --- | --- |
| A tolerance alone | Under load, timers race with packets: 11 to 51 cases differed by chance in a first pass. |
| Feeding both NATs the same packets, and comparing what they drop | It needs no clock, but rejects deliberate drops that cost the endpoints nothing. |
| Times count only if a NAT dropped or added a segment, and a difference must repeat four times | Chosen. A wrong rule repeats every time. A fault that shows only sometimes can be missed. |

The reference drops invalid packets. Otherwise its own stack would answer them with resets, which would make it easier to match.

Release 0.1.0 was worse in 183 cases, for five reasons:

| Behaviour of 0.1.0 | Cost |
| --- | --- |
| It reset a Fast Open server whose SYN-ACK was lost | The request was read twice. |
| It answered a stale ACK itself, so the VM never saw it | Linux repeats its SYN 10 ms after such an ACK, and otherwise after 1 s. |
| It forgot a closed flow after 2 s | A retransmitted FIN got a reset, and a lost reset was repeated one backoff late. |
| It checked windows on closed flows | After a late duplicate of a Fast Open SYN, the server kept a connection for up to 8 s. |
| Any SYN with a new sequence number replaced the flow | A late duplicate ended the next connection on that port. |

The first per-VM table was worse in 11 cases. The fix for those broke 9 others: a retransmitted SYN was shifted although its first copy had not been.
