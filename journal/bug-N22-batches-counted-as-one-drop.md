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

**Not covered.** An agent's tunnel socket keeps `UDP_GRO`, so its `overload` still counts a lost batch of replies as one. So does a border for a
tunneled TCP packet that a virtual link has not split.

**Tests.** `DatagramSocketTest.DiscardCountsEachSegmentOfAMessage`, `test_paused_border_counts_each_lost_packet`.
