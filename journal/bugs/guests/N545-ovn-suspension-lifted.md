# N545: a tenant ended a suspension by detaching a subnet

**Found by** an independent tester (a model), before any release. Clearing the port's address did the same.

**Cause.** The connector deleted the VM of a port that it no longer served.

**Fix.** A suspended VM stays while its port exists.

**Test.** `test_suspension_outlasts_a_detached_subnet_but_not_its_port`.
