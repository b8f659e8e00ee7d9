# W06: a restore forgot a longer `udp_timeout`

**Found by** an independent tester, a model. After a backup, the timeout went from 3 s to 120 s. 27 s after the restore,
up to 228 of 3,000 answers for one VM reached another.

**Cause.** The quarantine and the probation came only from the backup's gateways.

**Fix.** The controller that takes the restore marks every address that its current state knows, with the longest timeout
plus `reuse_delay` that the address has had. That includes addresses that the backup lacks. Raising the quarantine instead
would have refused TCP for as long as the longest `udp_timeout`.

**Limit.** A new cluster has nothing to inherit. Other controllers that lack the change get it from the borders (N162). The operator must then
declare the timeouts again before the quarantine ends; the probation takes the longer value.

**Cost.** UDP and ICMP wait for the replaced timeouts after a restore. The restored state grows by 0.5 KB per address.

**Tests.** `RestoredProbationsTest`, and `test_restore_keeps_a_udp_timeout_that_was_raised_after_the_backup`.
