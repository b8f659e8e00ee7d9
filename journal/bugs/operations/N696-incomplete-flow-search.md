# N696: `flows --destination` reported "0 of at least 0 flows" while a host was paused

**Found by** a tester, a model, before any release.

**Cause.** A host that did not answer got the warning for a list above its limit, with the advice to raise the limit.

**Fix.** A separate warning says that the answer is incomplete, and why. `truncated` stays true.

**Test.** `test_flows_to_a_destination_are_reported_as_incomplete_while_a_host_is_paused`.
