# H12: BIG TCP stalls uploads

**Found by** an independent tester (a model). A guest on a veth with `gso_ipv4_max_size` 196,608 made no progress for
10 s.

**Cause.** Such packets have a total length of 0, and exceed the agent's read buffer.

**Fix.** The agent reads frames of up to 512 KiB, which is Linux's limit, and accepts a total length of 0 above 65,535
bytes.

**Cost.** About 1 MiB more buffer space for each reading thread. Such packets are split in user space, so the fast
path's smaller ones can overtake them: 64 MiB took 0.3 s with 1,477 retransmissions.

**Tests.** `test_upload_with_big_tcp_is_not_dropped`, `OffloadTest.SplitsBigTcpPacketWithTotalLengthOfZero`.
