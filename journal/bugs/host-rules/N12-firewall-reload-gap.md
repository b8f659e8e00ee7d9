# N12: a firewall reload soon after another rule's deletion lets denied packets through

**Found by** an independent tester, a model. 3.5 s after a qdisc's deletion, a reload of an nftables table moved the VM to the
`direct` path at once.

**Cause.** All kinds of rule shared one expiry time, which only the first deletion set.

**Fix.** Each deletion restarts it.

**Cost.** A VM can keep a slower path for longer while its rules keep changing.

**Test.** `test_path_outlasts_the_last_rule_also_after_an_earlier_deletion` in `tests/cluster/hosts/test_host_policy.py`.
