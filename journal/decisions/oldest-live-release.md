# The oldest release that upgrades live

**Problem.** About 1,300 lines in 49 files existed only so that nodes of 0.1.0 and commit 3ece287 could run beside newer ones. Most served
the blocks that a 0.1.0 agent shared among its VMs: borrowed ranges, copied records and a flag that made the kernel program leave IP
identifications to the daemon. Every change to port selection, sweeps or holds had to keep those cases right.

**Options.**

| Option | Result |
| --- | --- |
| Keep the code | Two old releases are built for each test run, and each new rule needs a case for shared blocks. |
| Refuse to start while a lease has no owner | A backup or a disk of 0.1.0 would no longer open. |
| Revoke those leases (chosen) | Stored data opens whole. The flows on such a lease end, and the block returns through the ordinary quarantine. |

**What stays.** The readers of stored data, log replay and the feature mechanism. Three wire fields that a node of 0.2.0 requires are still
set: `vm_leases_enabled`, `supports_idle_flow_filters` and the flag for padded probes. The refusal reason `controllers_outdated` and one
byte of `VmState` stay reserved, because the pinned memory of 0.2.0 may have them.

**Refusal.** A node of 0.1.0 reports no release. An agent gets no answer. A border gets no update, but its report is recorded: it may
forward without a permit, so a fence must not skip it as silent. An agent that is reloaded from 0.1.0 returns to that program with an error.
An agent that inherits a lease without owners keeps the block for the longest hold, and releases it with a probation.

**Limit.** Commit 3ece287 reports the release number 0.2.0, so a controller cannot recognize it. It is unsupported, but not refused.
