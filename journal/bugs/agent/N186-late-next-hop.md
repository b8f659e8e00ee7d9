# N186: a next hop that appeared late was probed only after 10 s

**Found by** an independent tester, a model, when a test of direct egress timed out in its setup on a loaded machine.

**Cause.** The agent resolves the default route on a thread that can wait seconds for the kernel's routing lock. Three probes without a next hop count as
lost, and the next followed after 10 s, even if the route appeared at once. The host used the tunnel meanwhile. That the failed run also missed that probe is inferred
from its log.

**Fix.** A new next hop makes every address due for a probe.

**Cost.** Each new next hop causes one early probe for each rejected address.

**Test.** `DirectEgressTest.NewRouteMakesRejectedAddressesBeProbedAtOnce`.
