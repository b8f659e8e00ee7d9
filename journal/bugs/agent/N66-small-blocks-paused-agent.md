# N66: an upload without DF on small blocks needs the agent (remainder of N40)

**Found by** a tester, a model. Kernel path, `block_size` 16 or 32, TCP without DF, SIGSTOP to the agent, then an
upload. With 16, 13 MB arrive in 20 s. With 32, 20 MB take 8 s. BIG TCP with DF also needs the agent (20 MB in 10 s; 13
s on 3ece287).

**In 3ece287?** No, except for BIG TCP.

**Cause.** `has_identification_run` needs `segment_count <= min_range_size` also while the daemon is dead. An offloaded
packet has up to 45 segments.

**Fix.** While the daemon is dead, the program sets DF on such a packet, whose segments then need no identifications. The test's 100 MB
arrive in 2 to 8 s, which includes the daemon's deadline.

**Cost.** Behind a smaller path MTU those segments are dropped, as they were before, and the VM's single retransmissions pass without DF.

**Limit.** BIG TCP still needs the agent, as on 3ece287.

**Tests.** `test_upload_without_df_on_small_blocks_continues_while_the_agent_is_paused`,
`ChecksumOffloadTest.MoreSegmentsThanABlockHasPortsLeaveWithDfWhileTheDaemonIsDead`.
