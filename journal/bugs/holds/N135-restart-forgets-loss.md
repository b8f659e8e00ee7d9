# N135: a reload or restart forgot the loss that a live flow had seen

**Found by** an independent tester, a model. A border's queue dropped one packet of a peer that sent every 27 s, with a
`udp_timeout` of 30 s. The agent then reloaded or crashed, the block was released on time, and 24 to 32 of the peer's next
60 packets reached another VM.

**Cause.** Loss does not delay a live flow's timeout, so the flow gets its credit only when it ends, from a history in the
daemon's heap.

**Fix.** The part of a flow's idle time that precedes the agent's start counts as loss.

**Cost.** A UDP or ICMP flow that is silent from before a reload or restart until its end is held up to one idle timeout longer.

**Test.** `PeriodicPeerTest.LossBeforeARestartExtendsTheHoldOfALiveFlow`.
