# W30: one accepted deletion put every controller into a crash loop

**Found by** an independent tester, a model. After 4,200 gateways with 256 addresses each were deleted, every leader aborted
on the size of its next entry, again after each restart.

**Cause.** The leader staged one record per removable address, without a limit.

**Fix.** Every planner now has a bound: 128 KiB for removals, fences and drain completions of inactive addresses, 131,072
fences of silent hosts per check, and no host request once 8 MiB is staged. The rest follows in later entries. The same
request with `block_size: 16` would have needed 4 billion blocks, more than memory or a checkpoint holds, so a region is now
limited to 250 million. That is 39 times the brief's region.

**Cost.** Removing a million addresses takes about 60 entries. The new limit.

**Tests.** `EntrySizeTest`. The bounds on silent hosts and host requests have no test: they need over a million leases, or an
entry of 8 MiB.
