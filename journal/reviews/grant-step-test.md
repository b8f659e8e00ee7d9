# Intermittent failures of the grant step test

**Problem.** `test_grant_steps.py` failed five times on a machine with a load average of about 90. It attached
gdb to the leader, and set one breakpoint after the other.

**Reproduction.** We confined the test to 2 cores with `taskset`, beside busy loops.

| Busy loops, concurrent tests | Old test, failed | New test, failed |
| --- | --- | --- |
| 4, 1 | 0 of 6 | Not run |
| 8, 2 | 5 of 18 | 0 of 12 |
| 10, 3 | 3 of 12 | 0 of 12 |
| 20, 3 | Not run | 1 of 12 |

**Cause.** The test, not the product. In all 8 failures of the old test, another controller had taken over while gdb kept the
leader stopped, as it should after 500 ms. The former leader never reached the next breakpoint, and the
scenario's own checks all passed.

The logs showed a second fault, which needs no load. Each agent picks a controller at random, so with 8 hosts the
leader has none in (2/3)^8 = 3.9% of the runs, and then never enters `send_update`. That figure is computed.

| Option | Outcome |
| --- | --- |
| Stop the followers while gdb attaches | Rejected without building: their timeouts expire meanwhile, so the race only moves. |
| Repeat a run in which the leader changed | Rejected: it would also hide real failures. |
| Attach to every controller before the traffic, and interrupt the first that completes the sequence | Built. The sequence starts at `plan_grant`, because a new leader's first entry is no grant. The scenario has 32 hosts in 8 processes, with the same VMs, traffic and expectations. |

With 20 busy loops the controllers lost contact with each other, and gdb took 8.4 s for the sequence, against 0.1 to 0.4 s
unconfined. Grants had then not resumed when the traffic that checks them began, and it was refused. We left that limit as it is.
