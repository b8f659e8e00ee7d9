# N590: the audit counts TCP's backoff as lost replies

**Found by** the CI: `degradation-off` reported 2.96 s of loss for one TCP flow of 3,200 bytes, from 1 s after `overload_agent` until the client's timeout.

**Cause.** A loop of that fault alone, with more TCP flows, gave such false losses of 0.26 to 1.82 s, below the limit, in 6 of 84 flows that timed out, all of 3,200 bytes. In the one that was read packet by packet:

1. The overloaded agent lost the request's three segments, which is permitted.
2. After the fault, the NAT delivered TCP's tail loss probe, the last segment. The guest then waited for its retransmission timer, which the handshake's delay had made long.
3. The client gave up, and TCP sent the first two segments, which the NAT delivered too.

The check took the probe for unanswered, because no cumulative ACK covered it. It then excluded only the last *segment* as the answered retransmission, so the one before it extended the loss to the flow's end.

**Fix.** A segment that the server acknowledges, also in a SACK block, is not lost. The answered retransmission is a burst of up to 50 ms, for replies too. The limit, the faults and the traffic are unchanged.
The longest loss in those 84 flows is now 0.22 s. A request that reaches the server and is discarded there, as for a wrong checksum, still counts as lost.

**Confirmed** afterward on the CI's own record. The three segments were lost 0.3 s before the fault's end. The server received the tail loss probe at 2.05 s, and the other two segments at 5.02 s, so the NAT
lost nothing after the fault. The old check reports 2.96 s for that flow and the current one 0.01 s, and the record passes every check.

**Tests.** `test_checks.py` has three permitted records that the old check rejects, and four planted violations that differ from them in one lost transmission.

**Wrong guesses.** A flow left in the state `Opening`, and a wrong timestamp shift. The records also showed a delay that is Linux's own: if a probe reaches the server before the handshake's ACK, the answer's timestamp makes the server
reject every segment (`TcpExtTSEcrRejected`) until it repeats its SYN-ACK. That reproduces without the NAT, and the check counts the SYN-ACK as an answer.
