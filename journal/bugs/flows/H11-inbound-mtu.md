# H11: replies with DF above `--vm-mtu` vanished

**Found by** an independent tester (a model): with `--vm-mtu 1448`, none of ten 1,472-byte replies arrived, and the server got no error.

**Cause.** The agent forwarded the packet, and the VM's device dropped it.

**Fix.** A packet of a live flow gets "fragmentation needed", under the limit of 1,000 errors a second, and counts as `mtu_exceeded`.

**Cost.** A guest whose MTU is above `--vm-mtu` no longer gets larger packets with DF; their sender lowers its path MTU.

**Test.** `ForwardingTest.ReportsTheVmMtuForAnOversizedReplyWithDf`. The reproducer delivers 9 of 10 on both paths, as nftables does.
`test_xdp_forwards_jumbo_frames_through_a_restart` gave its guest an MTU of 8,000 without the documented `--vm-mtu`, and now sets it.
