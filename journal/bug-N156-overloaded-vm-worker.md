# N156: an overloaded VM worker of `sim run` reported broken flows

**Found by** a model, as K39 of [the abandoned tree](abandoned-tree.md). The simulator reported broken flows although the NAT had delivered their replies.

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

**K39 is still open.** The original workload has an exchange every 5 minutes, and ran once for 420 s on the idle machine. From its eighth second on, only about 15,600 of
50,000 flows/s were established. 14.4 million failed, 1.5 million broke, and none was refused. Agents used 17.8 cores, borders 6.4 and the simulator 2.3, so the daemons'
own work probably sustains this overload. Why the first workload passes is unknown; it gets more workers, which may also pin the processes to CPUs.

**Cost.** An overloaded worker sends its exchanges late. A scenario with long-lived flows can get more workers.

**Test.** `TrafficTest.OverloadedWorkerBreaksNoFlowOfACorrectNat`. The number of workers has no test.
