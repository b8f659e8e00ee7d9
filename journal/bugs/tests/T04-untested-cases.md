# T04: cases and fixes that no test covered

A reviewer, a model, found that CI lacked three cases. Each now runs in `scripts/test`, without an opt-in.

| Case | Tests |
| --- | --- |
| One flow on two CPUs (W01) | `SharedFlowTest`, `test_shared_flow.py` |
| Five controllers with a partial membership (W07) | `test_store_majority.py`, the simulation's `store_majority` mutant |
| A periodic peer (W03) | `PeriodicPeerTest`, `test_periodic_peers.py` |

## Unit tests that had never run without their fixes

A model disabled 38 parts of the fixes of N21, N71, N99, N100, N112, N123, N128, O06, O15, R03 and R04, one at a time. The existing unit tests detected 30.
Each of the others now has a test that fails without it.

| Fix | Undetected part | New test |
| --- | --- | --- |
| N21 | The API passes the duration on. | `test_deadline_ignores_the_clock_of_the_controller_that_takes_the_request` |
| N71 | The agent sends the hash. | `ProbesCarryTheHashOfTheRevisionBeforeAndAfterARestart` |
| N100 | The restore uses the controller's membership, or a border's. | `RestoreRouteTest` |
| N123 | A forced seed needs a majority when it is adopted. | `ForcedSeedIsNotAdoptedOnceItsMajorityIsLost` |
| R03 | The controller accepts a large report, and a cut one says so. | `ControllerAcceptsTheReportOfACrowdedHost`, `ReportAtItsSizeLimitIsIncomplete` |
| R04 | A VM that has created no flow is reported. | `ListsAVmThatHasCountersButHasCreatedNoFlow` |

Not tried: O15's scan of only the selected VMs, which changes a query's duration and not its answer.

**Cost.** None in the product. The added test time was not measured.
