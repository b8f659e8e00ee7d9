# N555: an operator's `PATCH` made a tenant's lowered limits the operator's

**Found by** an independent tester, a model: after a patch of `flow_log`, a tenant could not return from 500 to the operator's 1,000.

**Cause.** A patch became a full declaration, for which the planner cleared `operator_limits`. So did a rollback.

**Fix.** Both now declare `operator_limits`, in which a patch replaces only the keys that it names. No manifest can set that field.

**Test.** `test_operators_patch_adopts_only_the_limits_that_it_names`.
