# N189: a shaped IFB detaches every persistent TAP that has a tc filter

**Found by** an independent tester, a model. After an upgrade by reload, a VM lost the NAT because its TAP had a filter without any action, and an unrelated
IFB had a `tbf`. The same held for the policer that the error of N106 recommends.

**Cause.** The check of N109 assumed that any filter redirects.

**Fix.** Only a filter with a BPF program or a `mirred` action counts. The agent searches the filter's netlink message for those kinds, since each classifier
lists its actions in another attribute; a false match only detaches the VM, as before. The list of qdiscs that never delay a packet (N106) also gained `choke`,
`drr`, `ets`, `fq_pie`, `gred`, `hhf`, `pie`, `qfq`, `red`, `sfb` and `skbprio`. The tested kernel has none of those, and no policer.

**Limit.** A redirect counts wherever it leads. A configured `fq` or `cake` counts even without a rate.

**Cost.** Two text searches in each filter's netlink message; their time was not measured. A filter that redirects by any other means would go
unnoticed.

**Test.** `test_persistent_tap_whose_filter_cannot_redirect_keeps_the_nat_beside_a_shaped_ifb`.
