# N158: a starved agent forwards a VM's packets after any delay

**Found by** a model, in [the abandoned tree](../../reviews/abandoned-tree.md), and reproduced here. With 200 ms per turn of its event loop, an agent forwarded all of
3,200 queued requests, which takes 10 s. P1 assumes at most 4 s inside the NAT.

**Cause.** The agent discarded its queues only after one stall of 1 s. The tunnel's queue has a backlog timer, and the VMs' queues had none.

**Fix.** A VM's queue is discarded if it has not drained for 1 s, unless more packets than it can hold were read meanwhile. The drops count as `interface_overload`.
That tree's fix started the timer after any full batch, so a burst of exactly 64 frames made it discard the next burst. This one checks for queued frames.

**Cost.** One `poll` after each full batch.

**Test.** `test_starved_agent_discards_the_old_packets_of_a_vm` fails without the fix. Its first version failed with the fix too, because the starved thread also serves the metrics.
