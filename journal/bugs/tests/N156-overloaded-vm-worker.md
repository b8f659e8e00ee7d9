# N156: an overloaded VM worker of `sim run` reported broken flows

**Found by** a model, as K39 of [the abandoned tree](../../reviews/abandoned-tree.md). The simulator reported broken flows although the NAT had delivered their replies.

**Cause.** A worker ran every due timer before it read replies. Under overload each step was longer than the last, until the worker's own socket dropped them.
The number of workers also ignored the exchanges of long-lived flows.

**Fix.** A step runs timers only until it has passed 1,024, and the number of workers counts exchanges.

**At full size**, with 3,000 agent processes, 16 borders and 32 cores, one run each unless stated. Only the runs with the fix had the machine to themselves, so the
comparison does not isolate it.

| Workload | Before | With the fix |
| --- | --- | --- |
| 50,000 long UDP flows/s for 80 s, each with an exchange every 25 s | No new connection after 47 s, and 127,779 broken flows | 4 million live flows; none refused, failed or broken |
| `resync.yaml`, 540,000 leases | Passed: reply gap 60 ms, convergence 1.5 s | Not run |
| `resync-full.yaml` | Reply gaps of 5.5 and 2.8 s in two runs; 3ece287 had 9.5 s and 1,275 broken flows | Passed: reply gap 1.3 s, convergence 2.6 s |

**Cost.** An overloaded worker sends its exchanges late. A scenario with long-lived flows can get more workers.

**Test.** `TrafficTest.OverloadedWorkerBreaksNoFlowOfACorrectNat`. The number of workers has no test.

## The borders' notices sustained an overload

K39's original workload, with an exchange every 5 minutes, still collapsed at full size. From its eighth second on, only about 15,600 of 50,000 flows/s were established.
In 420 s, 14.4 million failed, 1.5 million broke, and none was refused.

**Cause.** A border whose worker is late reports itself unusable. After one stall, each border that recovered told every host about each peer that had not, and then revoked that.
Notices leave from a real-time thread, which starved the workers on the same CPUs, so they were late again. [N89](../holds/N89-round-trip-counts-as-silence.md) limits only
false silences, and failures shorter than 500 ms. The workers dropped their queues, and the agents had no backlog that would make them refuse flows.

**Fix.** For 1 s after a late worker has made a border unusable, other than at its start, it reports no peer that still answers, unless that peer has been unusable for 5 s.

16 borders on three CPUs, 750 agents on three others, and 8,000 new flows/s. A real-time loop took the borders' CPUs for 1 s, and traffic continued for about 20 s.

| Borders | Runs | Failed connections | Broadcasts of a notice | CPUs of the probers and the workers, 10 s later |
| --- | --- | --- | --- | --- |
| Before | 3 | 16,926 to 23,251 | 400 a second, for 17 s | 1.73 and 0.29 |
| Without any notice, as a control | 1 | 0 | None | 0.77 and 1.18 |
| With the fix | 4 | 0 | 72 in all | 0.74 and 1.14 |

The last two columns are from one run each. With 1,200 agents, the probers took 2.69 of the three CPUs until the run ended, and 34,356 connections failed; with the fix, none.
With 750 agents and an exchange every 8 s, 4,282 flows broke; with the fix, none. Those are single runs too.

**At full size** with the fix, the original workload passed its one run on the idle machine: 21 million flows in 420 s, and none refused, failed or broken. That included a forced
stall of 1 s on six CPUs, after which the full rate returned within 1 s. The longest reply gap was 1.6 s.

The brief's three failures also passed one run each:

| Failure | Scenario | Result |
| --- | --- | --- |
| Exhaustion | `crawler.yaml`, 400 VMs on two addresses | No refusal |
| Reassignment | `reassignment-after-revocation.yaml` with the hosts, borders and leases of `resync-full.yaml`, and a `host_timeout` of 6 s | No violation or refusal; convergence 1.0 s |
| Resync | `resync-full.yaml`, 3,000 hosts and 540,000 leases | Reply gap 0.6 s, convergence 1.8 s |

**Wrong guesses.** The run that collapsed was pinned to CPUs, like the one that passed: it has four VM workers. The agents' probes fall during the overload.

**What remains.** The first stall at full size is unexplained. While a border's worker gets no CPU, it drops the packets of new and established flows alike.

**Wrong first version.** The delay followed any unusable period. Only the simulated uplink reports a late worker, so borders with a TUN device had the cost without the benefit.
An independent tester, a model, made the uplinks of two borders flap while the third lost its own: a host with a paused agent lost replies for up to 3.4 s, against at most 1.2 s
before it and 1.8 s now. The runs with 750 and 1,200 agents are from that version.

**Cost.** If both borders that probe a peer have just had a late worker, the notice that it has lost its router comes up to 1 s later, or 5 s while they keep failing. A running agent
finds that by its own probes. Notices about a silent border are not delayed.

**Tests.** In `PathMonitorTest`, `OverloadOfEveryBorderCausesFewNotices` (10,556 broadcasts without the fix) and `RecoveryFromAStallOfEveryBorderCausesNoNotice` (240).
`OverloadedBorderReportsADeadPeerAtOnceAndAnUnusableOneAfter5Seconds`, `BorderThatHasJustStartedReportsAnUnusablePeerAtOnce` and
`BorderWhoseUplinkHasReturnedReportsAnUnusablePeerAtOnce` bound the delay.
