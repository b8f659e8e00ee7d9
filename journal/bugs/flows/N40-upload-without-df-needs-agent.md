# N40: an upload without DF needs the agent

**Found by** a tester, a model, in the fix of [W10](W10-segment-identifications.md). Commit 3ece287 does not have it. While the
agent was paused, 104 kB of a 20 MB upload without DF arrived in 5 s.

**Cause.** The kernel program leaves offloaded TCP without DF to the daemon while the VM has fewer than 256 ports, even if the daemon
is paused or dead. Only single retransmitted segments pass.

**Fix.** Once the daemon counts as dead, the program numbers the segments with however few ports the VM has. They are still the VM's own.

**Cost.** Meanwhile an identification can recur within 64 packets, and only the TCP checksum guards against a splice. The test waits up to 20 s instead of its first 5 s, because the daemon's deadline and TCP's backoff come first.

**Test.** `test_upload_without_df_continues_while_the_agent_is_paused`.
