# N695: `lookup` showed no tenant for a deleted gateway's remaining leases

**Found by** a tester, a model, before any release of `lookup ADDRESS`. `lookup ADDRESS:PORT` had the same gap.

**Cause.** A lease has only its gateway's ID, and outlasts the gateway until its holds end. Both searches took the names from the resources at the time in question.

**Fix.** `find_former_gateway` reads the history backward for that ID, up to 64 MiB. A new gateway of the same name has another ID.

**Test.** `NamesTheTenantOfAGatewayThatWasDeletedBeforeThePeriod`.
