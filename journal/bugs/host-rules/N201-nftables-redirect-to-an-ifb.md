# N201: requests that nftables forwarded to an IFB opened flows for a TAP's next process

**Found by** an independent checker, a model, that tried the test of [N109](N109-requests-in-an-ifb.md) with an nftables `fwd` rule in place of the tc filter. On a bridge, the next process on the
persistent TAP got the replies to the IFB's backlog, on both packet paths. Without a backlog it got none. Without a bridge, the VM lost every request, even without a qdisc.

**Cause.** The agent took only tc filters for a way into an IFB. So it did not refuse the TAP, and it chose the `gateway_port` path, whose chain the frames from an IFB skip.

**Fix.** A chain on the interface counts like a redirecting filter if its `netdev` table has a `fwd` or `dup` rule. The whole table counts, because a chain can jump to another.

**Cost.** On a host with an IFB and such chains, each pass lists the `netdev` rules. Such a VM without a bridge takes the `user_space` path, and a persistent TAP has no NAT while any IFB is shaped.

**Tests.** The `nft` case of `test_requests_in_an_ifb_open_no_flow_for_the_next_process` fails without the fix. A chain without such a rule keeps the NAT in
`test_persistent_tap_whose_filter_cannot_redirect_keeps_the_nat_beside_a_shaped_ifb`.
