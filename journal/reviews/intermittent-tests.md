# Intermittent test failures

**Problem.** CI runs the suite once, and one test that depended on the router's hash failed there.

**Method.** We repeated the process suite with 8 workers on 32 shared cores, at load averages of 50 to 290.
Repetition alone varies neither the multipath hash nor the test order, so we also did this:

| Check | Result |
| --- | --- |
| A random `net.ipv4.fib_multipath_hash_seed` in the router before each test on the shared packet cluster | 640 of 640 passed. Three tests were left out: traceroute and the two on idle expiry. |
| Each test of a shared cluster as the first on a new cluster | 1 of 114 failed: the fragment test below |
| Unit tests under the sanitizers, 10 times; each fuzzer for 150 s | No failure |

## Fixed

| Test | Cause | Fix |
| --- | --- | --- |
| Rolling restart | `dev start` returns before the controller listens, and the test read its metrics at once. | It waits for the listener. |
| Fragments at different borders | A socket bound to the device of a withdrawn border has no next hop. Withdrawing one by hand reproduces the failure; 100 repetitions did not. `dev up` also took the router's fallback route for readiness, and that route shrinks when the first border becomes ready. | Each device has a route, and `dev up` waits until every border is ready. |
| Largest store entry | The test's node read a 9 MiB command byte by byte in its event loop: 0.56 s, against a peer timeout of 1 s. | Buffered input takes 0.04 s. |
| Certificate renewal (from reading) | It read the previous epoch when the next could already exist. | It reads the epoch before the fault. |
| Launcher cleanup (from reading) | Another cluster can reuse the device's name. | It checks the device's index. |

## Failures under load

The first, second and fifth changes below loosened tests, and were [undone](../bugs/tests/T01-loosened-checks.md).

| Failure | Cause | State |
| --- | --- | --- |
| The audit's throttled agent was revoked, at a load average above 200 | It got no CPU for 4.8 s, and `host_timeout` is 4 s. | The audit raises `host_timeout` while it throttles an agent. |
| An address transfer timed out, with three audits on three CPUs | The VM opened flows too slowly to need the streamed blocks, or its starved agent limited the streams as a flood. | The VM's floor is the whole address, and it opens few flows until the probation ends. The default run has 313 streams, one per block (1,250 still caused the limit), and the extended one 10,000. |
| An agent stalled for 1.8 s while it attached a VM, at a load average of 100 | Its packet thread waited for the RTNL lock, which all namespaces share. | Attaching has its own thread. |
| A reply gap of 2.07 s in the same five seconds, and one of 3.3 s in the audit | Probably that lock again: the development router needs it to change a route. In the audit, it kept sending to a killed border, and the kill itself took 6 s. | The audit measures the wait for the lock and counts it as a stall. Open for other tests. |
| Flows of a killed host counted as broken on the tap path | The host restarted 1.9 s after its planned time, probably because its power-off waited for that lock. | The test's outage lasts 10 s. |
| `borders-restart` had a reply gap of 2.2 s and `reassignment-after-revocation` refused connections, at a load average above 200 | CPU starvation. Unlike the audit, the scenarios' checker does not subtract stalls. | Open |

## A restarted border that BIRD never announced

`test_border_that_creates_its_device_forwards_under_reverse_path_filtering` failed once on an idle machine. A loop that recreates the
TUN devices of three borders reproduced it in 6 of 76 rounds: BIRD had BFD sessions on `nat0`, but no socket to send on. The probable
cause is that Linux announces an address before it adds the local route, so BIRD's one `bind` fails. With the address added before
the device is set up, 0 of 141 rounds failed.

## A traceroute that never finished

`traceroute -M icmp` printed three hops and then nothing for 90 s, once. The NAT was not involved.

| Guess | Check | Result |
| --- | --- | --- |
| An echo ID or public port that is translated wrongly | 76,000 echo requests, with every ID | None lost |
| State that earlier tests leave in the NAT | 6,000 probes of the last hop alone, after the other tests, on each path | None lost |
| A race in the VM | 2,426 whole traces on a new cluster | 18 hung after the same three hops |

A hung traceroute was using a whole CPU, with the echo reply in its socket's receive queue. The error queue was empty, and
`SO_ERROR` was `EHOSTUNREACH`. Linux queues an ICMP error and wakes the reader before it sets `SO_ERROR`. A reader that dequeues the
error in between sees `POLLERR` from then on, and traceroute 2.1.2 then reads only the error queue, in a loop without a timeout.
Reading `SO_ERROR` through `pidfd_getfd` let each hung process finish with its fourth hop. It also hung without a NAT on the path, in 10
of 1,221 traces, when another CPU received its packets.

The test now steers the VM's packets to the CPU on which traceroute runs, so the two steps cannot be separated: 0 of 3,795 traces hung.

## A path MTU of 1,200

`test_fragmentation_needed_reaches_only_the_sender_with_its_header_restored` failed in every run on Linux 7.3, which locked the
route's MTU at 1,280 after an error that reported 1,200, also without a NAT. The test uses 1,300.

## A missing hop in traceroute

On overloaded CPUs, the development router's hop was `*` in 4 of 26 runs, and in 0 of 12 later ones. The probable cause is Linux's limit on ICMP errors per
destination, which the router now turns off. That was not confirmed.

## Audit runs beside each other

CI's failed audit ([N570](../bugs/tests/N570-audit-binding-across-a-reboot.md)) was also stalled for 23% of its time, against a limit of 25%. The runs were spread over the
test order, but each keeps its worker for a minute, so most workers soon had one. Limiting them to three at a time removed their waits for a CPU, but that was the
wrong cause: in the next full run, the stalls were still 5 to 26%, nearly all of them waits for the routing lock that the other tests' clusters take. The audit is now a stage of its own, whose six concurrent runs were stalled for 0 to 3%, once.

## A flood beside a steady VM

`test_flood_at_one_address_freezes_no_other_gateway[user-space]` lost 1 of 100 replies at a load average of 120, and passed 6 of 6 alone. The first guess, that the queries
start before the first limit has emptied the queue, was wrong: none of 216 early queries was lost. With three such tests on four CPUs, 16 of 18 lost 3 to 33 later replies.
The second guess, that a paused flood loses its limit, was not the cause either: a border dropped the queries ([N576](../bugs/borders/N576-flood-drops-first-packets.md)).

## A stall of a border in the reassignment scenarios

One stall of 130 ms of a working border made `reassignment-after-release` refuse 11 to 13% as `pool_exhausted` at 2 or 4 s, and nothing at 7 or 9 s. `reassignment-after-revocation` refused
15 to 17% after one at 8 or 11 s, and nothing at 3 or 14 s. The probable cause is that UDP holds and probations stop until probes have cleared a failed border (S10), for which the scenarios have no slack.

## Before 0.3.0

Six passes of the `process` stage ran with 5 to 10 times the CI's CPU waits, five of them with [injected stalls](../bugs/tests/N680-simulated-borders-stall-a-cpu.md). They failed 3, 5, 6, 1, 2 and 1 of about 1,550 tests.
`two-heavy-vms` and `test_answered_dns_queries_do_not_exhaust_the_address` failed in four and three of them. Both need their full rate, so they fail on starved CPUs. They are unchanged.

Two changes would have made the CI pass more often. I rejected both, because each loosens a check:

| Test | Sensitivity | Rejected change |
| --- | --- | --- |
| `reassignment-after-release` and `-revocation` | One border stall of 80 to 130 ms at the wrong time pauses the holds (S10), and the second VM is refused. | Starting that VM 4 s later passed 8 of 8 such runs, but would not notice a release that is 4 s late. |
| The audit's `degradation` | A starved agent can discard all five attempts of a flow, which fails `check_refusals`. It did in 1 of 11 overloads on a busy machine. | Exempting starved agents hides two of the planted violations. |

A second model read the 20 test files that changed most between 0.2.0 and 249c0328, and found no loosened assertion. It did not reach most moved fixtures.
It noted that no unit test calls `add_backup_routes`, and that `IgnoresAnOlderOrEmptyState` and the crash after a complete upgrade are gone.
