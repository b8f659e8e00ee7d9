# T03: tests that depend on timing

A full run failed in two tests that had passed before. Both were bugs of the product or its settings: N76 and N78. Repeated runs of the suite then
showed N90, N139, N144 and N145.

At a load average of 130, five more tests failed once each: the two restarts of borders without a controller (gaps of 2.1 and 3.0 s), the flood isolation test, the reload
of a large table, and `reassignment-after-revocation`. `strace` showed waits of up to 430 ms for the routing lock, which all network namespaces share. The flood
test lost replies after a 1.4 s stall of its agent. The other two were not examined.

Their limits, timing and workloads are unchanged. They and a few similar tests now have the mark `exclusive`, and run alone after the others. That removes the
suite's own load, and no fault of the product: a starved daemon still loses replies.

With two suites running at once, the audit's `stopped_agents` schedule failed once: a connection got no answer for 2.3 s after its agent had restarted. `/readyz`
had succeeded 1.6 s before the agent opened its VMs' interfaces, while the routing lock was contended. That early readiness is [N148](../agent/N148-ready-before-interfaces.md).

**Cost.** The `exclusive` tests run one after another, which lengthens the suite. The added time was not measured.
