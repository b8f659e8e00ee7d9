# O22: a border's fast path ignored routing rules

**Found by** an independent tester (a model). With `ip rule add from ADDRESS lookup TABLE`, one gateway's UDP left on the wrong uplink.

**Cause.** The program's next hops came from lookups for one public address and a few sampled destinations.

**Fix.** While any rule selects by source, destination, TOS, protocol or port, the program hands every outbound packet to the kernel's routing.
Resolving each public address was rejected: a region has thousands, and it would not cover the other selectors.

**Cost.** With such a rule, outbound packets are routed by the kernel, and depend on the TUN device during a crash of the daemon (N36).

**Tests.** `test_border_follows_a_routing_rule_for_some_packets` fails without the fix for both selectors. Its first version counted packets on the new link, and passed
without the fix, because the one resolved address happened to be the rule's. `test_unnumbered_multipath_uplinks_stay_on_the_fast_path` used an ignored `prohibit` rule to show
that packets bypass the kernel's routing, which is this bug. It now uses a drop rule on the same packets in the forward chain.
