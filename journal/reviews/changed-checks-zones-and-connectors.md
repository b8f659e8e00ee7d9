# Changed checks: zones and connectors

A model reviewed the changes of existing tests, checkers, models, mutants and fuzzers in `e594a9d8..a9ed5327`. It read them, and ran none.

| Check | Change | Verdict |
| --- | --- | --- |
| Simulator, `binding_checker.cpp`: answered DNS | A VM's 500 ms hold of its own tuple is 0 in the whole run if any VM has a fault | **Too wide.** It covers blocks without a probation, `docs/flows.md` still says 1 s, and no unit test has such a plan. Other VMs are checked as before |
| `test_scoped_roles.py` | Three more collections no longer have to answer 403 | Justified for `tenants` and `vm_limits`, which must be empty. **The list of `address_pools` is unchecked** |
| Deterministic simulation, `evacuations.cpp` | Half of a floor suffices in every seed, within 20 s instead of 60 s | **Looser than `docs/zones.md`**, and no mutant needs it. `evacuation_test.cpp` requires the whole floor |
| The same simulation, `early_grant` | Ignores TCP in a takeover | Justified by S7. `foreign_takeover` is new, the mutants `takeover_guest` and `takeover_probation` plant violations, and `early_reuse` is unchanged |
| Mutant `sealed_block` | Also accepts `freed_sealed_block` | Stricter: that check is direct |
| Simulator: own eviction | A VM may reuse its short or unanswered UDP or ICMP flow's tuple after 30 s | Justified by `docs/flows.md`. Violations are planted at both limits, for another VM and for TCP |
| Simulator: evacuation | The same guest may take its block, and its TCP, DNS and ICMP tuples | Justified by `docs/zones.md`. Violations are planted for UDP and for another VM |
| Audit, `record.py` | A reboot of the flow's own host starts a new binding | Justified, with three planted violations |
| Audit, `check_floors` | A border's fault extends the deadline for UDP, until the first UDP flow succeeds | Justified by `docs/flows.md`, with three planted violations |
| `migration.pml` | A relayed stream is excused only if both hosts are lost. A destination reports after the move's end | Stricter, with two more weakened variants |
| Shared blocks: `SharedBlockIsNotSealed`, `test_flows_on_a_shared_block_are_reset…` | Replaced, because those flows now continue | As strict: the successors check the neighbor's flows and ports |
| `DoesNotAnswerTcpToARevokedBlock` | Replaced, because a border resets after a quorum read | As strict: no reset before that read, for a SYN, or after the next lease |
| `test_host_with_a_dead_agent…` | A deletion revokes only that VM's leases | Justified. It requires the exact owners and the fence, and a suspension still revokes all |
| `test_flows_end_with_resets…` | `--wait` must report the failure, and the servers get resets | Stricter |
| Migration fuzzer | Two agents, and 1,000 runs instead of 5,000 | Wider. Its coverage was not measured here |
| `tests/conftest.py`, `cpu_assignment_test.cpp`, fixtures | Fewer concurrent audit runs, new CPU counts, moved code | As strict |

## New tests that may fail intermittently

| Test | Risk | Fix |
| --- | --- | --- |
| `test_address_pools.py` | Reads the second address once, while the scaler is asynchronous | `wait_until` |
| `test_zone_outages.py` | `get_status()` returns `{}` on an error, so `["blocks"]` raises inside a wait. DNS is sent once | Use `get`, and repeat the query |
| `cni_runtime.py`, `open_flow` | Sends one datagram, also for 12 concurrent containers | `wait_until(flow.passes_both)` |
| `test_shared_block_moves.py`, the last case of `test_cni.py` | Expect one error text within a timeout of 1 s | Repeat the command until the text appears |
| `test_port_sharing.py`, eviction | Needs about 2,000 flows per second to fill the address in 33 s | Fewer ports |
| `test_ovn_kernel_datapath.py` | Under QEMU's TCG, each attempt of `open_flow` needs a new flow's first packet within 0.3 s | A longer timeout per attempt |
