# Changed checks: release 0.3.0

A model that wrote none of them reviewed the changes of existing tests and checkers in `05f14e14..de1d2506`. It ran the audit's check on planted violations, and only read the others.

| Commit | Check | Change | Verdict |
| --- | --- | --- | --- |
| ce426b93 | Audit, `check_flow_survival` | A delivered segment is not lost (N590) | The old check was wrong by P4: it rejected 345 of 651 random records without a violation. **The new one was too wide:** it missed 23 of 849 violations, and 5 of 15 handwritten ones. [N685](../bugs/tests/N685-audit-excuses-lost-copies.md) finds all, and is by this reviewer |
| f04ac6dc | `test_resolver_gets_a_thousand_source_ports` | Each query has its own ID, and the server skips earlier ones | As strict: each query must arrive and be answered, and the bounds on ports are unchanged |
| c87881db | `test_cluster_starts_on_the_disks_of_a_release` | Also waits for a read, and compares every resource | Stricter. The timeout is unchanged, and the answer is still compared |
| 5aecac99 | `DropsTheSynsOfAHeavyVmFirst`, renamed | One light VM's late SYN is now kept | Follows the product. The drop after `kMaxDelay` is still required, with many light VMs |
| 5aecac99 | `OverloadModelTest` | The model applies the limit of light VMs, and its reads take time | Follows the product, with unchanged assertions. Its quiet VMs now pass more easily, and `LimitsManyLightVmsBesideAHeavyOne` checks the other side |
| 5aecac99 | `AdmissionControlTest`, `OverloadGuardTest` | Their frames have the new fields | As strict |
| e4e8b8bb | `ChangeOfThePortDuringATranslationDropsNoPacket` | Also runs with DNS | Stricter |
| 82b6e4fa, b69640a5 | `test_security_group_drops_the_previous_instances_replies…` | Waits for a ping of a VM behind the router instead of the router | As strict: that is only the precondition |
| c01d676c | `test_border_allocates_no_large_kernel_map` | Uses a shared helper | As strict: the absence of a map still fails |
| 84455465 | Audit, `traffic.py` | Waits for the server's TCP socket (N592) | As strict: only the start changes |
| 2dd612e2, b76ecf0b, b4aaff67 | `test_api.py`, `test_scoped_roles.py`, `test_upgrade.py` | Cover the new route, filter and key | Stricter |
| 65fcc02e | `test_flow_log_has_the_flows_of_the_threads…` | Also compares counts | Stricter |
| b4aaff67 | Deterministic simulation, a swap of the gateways' addresses | Exempts the flows of every swapped address, and no longer of the first only | As strict: only the new runs with source rules have a second address |
| a2f0e44f, abdd24d4 | `OverloadGuardTest`, `ZoneTest` | Follow changed interfaces | As strict |
| b5bb9bc5 | Scenarios `deployed-faults` and `grown`, which the CI does not run | The rate rises for 20 s, and the warm-up is 10 s longer, because a start at the full rate overloaded the region | **An easier workload.** The faults, the measured rate and the limits are unchanged, but these two no longer test a start at the full rate, and the warm-up has 65 s at that rate instead of 75 |
| 456f18a1 | `agent_differential_test.cpp` | Hides another connection from a stale segment that acknowledges it (N691) | The old test was wrong, because the two agents choose different ports. Every packet is still compared. It no longer meets collisions, which `tests/agent/nat` covers without the kernel program |
| 51b03f87 | `test_rule_holds_through_a_crash…` | Checks the dead agent's forwarding with a VM behind no switch, and adds a reload (N692) | The old test was wrong: by P1, replies behind a switch stop soon after the agent. Otherwise stricter |
