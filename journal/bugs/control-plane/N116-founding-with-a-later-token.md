# N116: a new cluster never started if a founding controller used a token of `token create`

**Found by** an independent tester, a model, who replaced an expired token of `cluster init`. All three controllers ran, and none led.

**Cause.** Only the tokens of `cluster init` could create an empty log, and a first start needs one on every controller.

**Fix.** A controller's token can create one if its issuer is still founding. The join checks that again (N03). No cost.

**Test.** `test_cluster_is_founded_with_a_token_that_replaces_a_lost_one`. The tester's script passes.
