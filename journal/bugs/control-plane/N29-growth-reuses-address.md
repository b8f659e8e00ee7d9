# N29: a new controller cannot take a replaced one's former address

**Found by** an independent tester, a model. The growth to five controllers stopped at three of five, because the token gave
controller-3 the address of controller-1.

**Cause.** The identity registry mapped a former address to its successor for ever, whichever controller was meant.

**Fix.** A starting controller records each member whose configured address is a former one of another. A current address takes
precedence over a former one. The record has an existing format, and spreads like a revocation.

**Limit.** If that member is later replaced too, its former address is ambiguous until `member` and `controller` are updated.

**Cost.** `certificate list-revoked` shows the record, with generation 0.

**Test.** `test_cluster_grows_onto_the_former_address_of_a_replaced_controller` in
`tests/cluster/operations/test_controller_membership.py`.
