# N554: a drained address can return to its gateway

**Open.** Found by an independent tester, a model. A pool has no state for a retired address, so it is free once its drain has ended.
The drain warns of that, and the manual says how to retire one.

**Test.** `test_drained_address_does_not_return_to_its_gateway` is expected to fail.
