# O23: after a restore, each new address carries only TCP at first

Since fixed by the [redesign of restores](../../decisions/restores.md).

**Found by** an independent tester (a model): a never used address refused UDP for 80 s, long after a restore.

**Cause.** The lost part of the history may have used any address, and a peer of such a flow may still be sending. Each address that is added afterwards therefore gets
a probation. Since W04, that lasts 180 s with the default timeouts.

**Why it stays.** Ending the rule after some time is not safe: nobody listens on an address that is not declared, and only listening shows that its peers have
stopped (B1). Exempting addresses that the replaced state and the lease history never had would need both to be complete, which a restore cannot assume. No fix was built.

**Cost.** None while it is open: nothing changed.

Expected failure: `test_address_that_was_never_used_serves_icmp_after_a_restore`.
