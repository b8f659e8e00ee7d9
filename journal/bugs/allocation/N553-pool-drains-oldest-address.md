# N553: a lowered `address_count` drained a gateway's oldest address

**Found by** an independent tester, a model: a count of 1, then 3, then 1 again lost the address that partners knew.

**Cause.** Only the leader's growth recorded the order of addresses. Among the others, the highest was drained, and a pool gives out
its lowest.

**Fix.** One function adds an address to a gateway and records its order, for the leader and for a write. It has no cost.

**Test.** `AddressScalerTest.LoweredCountKeepsTheOldestAddressAlthoughItIsTheHighest`.
