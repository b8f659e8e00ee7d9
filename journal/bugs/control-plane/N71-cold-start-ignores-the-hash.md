# N71: an old disk's uncommitted entry replaced a published commit

**Found by** the deterministic simulation of 967fd65 (seed 19,191). It was reproduced here in a unit test, and not on real
processes.

**How it showed.** An old disk ended with an entry that was never committed. Another entry was later committed at that
position, and reached the borders. The cold start adopted the old disk, and the commit was lost.

**Cause.** The cold start compared only positions, so it saw no border ahead of the seed.

**Fix.** It waits while a border or an agent has another hash at the seed's head. A leader appends only to a committed head, so
earlier entries cannot differ. An agent sends 32 bits of the hash in the unused `flags` of its probes, where earlier releases
send 0, which is not compared.

**Cost.** The store is unavailable until the controller with the newer log returns, or until every controller runs and the
seed takes the border's state ([W22](W22-commit-only-on-borders.md)).

**Tests.** `RecoveryCoreTest.WaitsIfABorderHasAnotherEntryAtTheHeadOfTheSeed`, `...WaitsIfAnAgentHasAnotherEntryAtTheHeadOfTheSeed`
and `BorderReportTest.ReportsTheHashOfTheNewestProbedRevision`.
