# W34: VLAN tags and a table named blocknat bypass the host's firewall

**Found by** an independent tester, a model. A guest that tagged its frames completed 10 of 10 round trips to a port that
ebtables denied. An operator's `table inet blocknat` had no effect, and made the agent run `nft` in a loop.

**Causes.** Rules for IPv4 do not match a tagged frame, and Linux removes the tag before a socket of one protocol gets the frame.
The agent recognized its own tables by name, without the family.

**Fix.** The gateway port's rules pass only untagged IPv4 and ARP, also to the transit address, which a guest can name. The
socket of a bridge port, which still sees the tag, rejects it. Own tables are those of the `bridge` and `netdev` families.
The tester's case was a bridge; a netdev chain had the same hole.

**Wrong guess.** One check in the socket filter would cover every path. `__netif_receive_skb_core` clears the tag first, so it
works only for `ETH_P_ALL` sockets.

**The `user_space` path** of an interface without a bridge, which needs an IFB device on the host or a failure of `nft`, had no rule of
the agent before its socket. A netdev chain would miss the frames that return from an IFB. `VlanFilters` therefore attaches a tc program
first on such an interface, also with `--fast-path off`.

**Not covered.** That program needs `CAP_BPF`, and the agent warns without it. It is not pinned, so it is absent from a reload until the
successor's first pass. Before Linux 6.6 it is a filter with priority 98, and a redirection to an IFB with a lower number precedes it.

**Cost.** Frames with a priority tag (VLAN 0) no longer reach the NAT on those paths. One more comparison for each frame.

**Tests.** `test_vlan_tag_does_not_bypass_a_rule`, `test_vlan_tag_does_not_bypass_a_filter_on_a_host_with_an_ifb_device` and the case `inet-table-named-blocknat` in
`tests/cluster/hosts/test_host_policy.py`.
