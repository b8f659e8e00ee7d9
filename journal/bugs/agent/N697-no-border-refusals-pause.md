# N697: a host without a border stops refusing after a reload or a migration (open)

**Found by** a tester, a model. For 1 to 3 s after a reload or another VM's migration, new connections timed out instead of being refused with `no_border`.

**Cause**, by reading. The handover does not include `IsolationDetector`, so the successor needs another 3 s of evidence, and the predecessor's refusals expire within 2.5 s.
The detector also takes any change of the VMs' total of replies for a reply, and that total changes when a VM arrives or leaves.

**Not tried.** Hand over the detector's timers, and compare each VM's count with its own previous one.

**Test.** `KeepsRefusingAfterAReload` expects the failure. The migration has no test.
