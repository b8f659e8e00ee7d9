# O17: a large body on `/v1/renew` deposed the leader

**Found by** an independent tester, a model: 63 MB of JSON from any role blocked the event loop for 2 s.

**Cause and fix.** Only anonymous clients had a small limit. `join` and `renew` now refuse more than 64 KiB before they parse.

**Cost.** None for a valid request, which has about 2 KiB.

**Test.** `test_large_renewal_is_rejected_before_it_is_parsed`.
