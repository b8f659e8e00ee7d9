# H20: the kernel's refusal did not copy the DSCP

**Found by** an independent tester (a model): a datagram with DSCP 56 got an ICMP refusal with DSCP 0, on the kernel path only.

**Cause.** `fill_reply_header` left the field at 0. The test that compares the two paths' refusals sent only DSCP 0.

**Fix.** The program copies the DSCP into an ICMP refusal, as the daemon does. It has no cost.

**Test.** The refusal tests of `FlowOpeningTest` now send a DSCP and an ECN bit. The reproducer passes.
