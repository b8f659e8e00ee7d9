# N22: a border counted a lost batch of packets as one drop

**Found by** an independent tester (a model). A paused border lost 100,000 datagrams of an agent in user space, and
counted 9,334.

**Cause.** The socket queues a batch with segmentation offload as one buffer. The discard after a stall and the
kernel's count of overflows both count buffers.

**Fix.** The discard counts each buffer's segments. The kernel does not say how many segments an overflow has lost, so a border's tunnel
socket no longer has `UDP_GRO`, and the kernel splits each batch before the queue.

**Rejected.** A socket filter that counts the arriving segments. It needs BPF privileges, which a border in user space may lack, and cannot tell a
batch of datagrams from a tunneled TCP packet with segmentation offload.

**Cost.** With agent and border in user space on a busy machine, one TCP upload fell from 2.9 and 5.4 Gbit/s to 1.8 and 4.9 (two pairs of runs, with GRO
off in both daemons). The fast path is not affected.

**The agent** had the same fault: a paused one counted 57,389 of 100,002 lost replies. Its tunnel socket has no `UDP_GRO` either. The first attempt failed,
because the flood filter turned the option on again. One TCP download in user space had 2.0 to 7.4 Gbit/s before and 2.8 to 5.1 after (four runs each, on a busy machine).

**Not covered.** A tunneled TCP packet that a virtual link has not split still counts as one.

**Tests.** `DatagramSocketTest.DiscardCountsEachSegmentOfAMessage`, `test_paused_border_counts_each_lost_packet`, `test_paused_agent_counts_each_lost_reply`.
