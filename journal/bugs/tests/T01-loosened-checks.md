# T01: checks that were loosened after they failed

A reviewer, a model, found these in the history. Each restored check of the audit has a planted violation that the loosened one accepted.

**Cost.** The restored workloads are larger, and one more test runs alone. The added time was not measured.

| Entry | Loosened check | Now |
| --- | --- | --- |
| K12 | The starvation scenario had 80 hosts. | It has 150 again (O09). |
| K19 | The address transfer had 313 streams, and the next VM opened few flows during its probation. | It has 1,250 again, and the VM asks for every port throughout. No probation ends while a limit on all ports or a full socket drops packets, since a dropped stream is not silence (O20). |
| K20 | The audit raised `host_timeout` to an hour while it throttled an agent. | It stays 4 s. The throttle was at fault: on a busy machine, its 1 ms windows could all pass before the agent got a CPU. A window now starts when it has one. |
| K26 | The stand-in ignored every closing or delayed packet of a VM's other socket. | It ignores one only if that flow can have ended before the NAT bound the current one. A delayed SYN is still judged by its flow's next segment, because a reset may end a handshake. The old checker fails three new unit tests. With borders that pause for 450 ms, three runs ignored 5,386 late packets and reported nothing. |
| K27 | 16 bits of any SYN of the VM excused a SYN-ACK. | The server must have sent that SYN-ACK, by its 32-bit sequence number, in answer to a SYN of this VM. |
| K28 | A successor without an owner's name counted as the same VM's, and rows with lease ID 0 were skipped. | The previous owner must have been deleted, and an active lease needs an ID. Two deleted owners still look alike; `check_block_reuse` judges their packets. |
| K29 | Most schedules needed no tuple to pass between VMs. | Every run needs one. A VM now keeps its blocks, so those schedules start by replacing a VM that has taken every free block. That passed 497 to 2,201 tuples in the first ten runs. |
| K30 | A SYN with the same low bits, from any VM at any time, counted as forwarded. | It must come from the VM's public address, to the same server, after the VM sent it. |
| K31 | The test of a moved route checked only replies. | It checks both directions. Its second link had no address, yet answered ARP for the border, and the manual says that the program leaves such a link. The daemon forwards those requests. The link now has an address; without it, the check failed 3 runs of 3. |
| K32 | A host's outage on the tap path lasted 10 s instead of 1 s. | It is 1 s again. See below. |
| K33 | The `released_lease` mutant was deleted. | It is back, against a unit test: 1,000 seeds still miss it. The unit test that was said to cover it passed too, because a draining lease is released again at once, so a new one uses an idle lease. The border's half of `egress_permit_revision` has a unit test and a mutant of its own. |
| K34 | The differential test skipped a tuple after a shifted SYN. It also failed whenever the kernel's random shift was zero. | It follows each agent's shift and compares every later packet. Only the sequence number of a reset to a VM without a SYN-ACK is masked. It passed 90 runs of 90. |

## K32: the simulator's power-off was not instant

The restored test failed 2 runs of 6 on busy CPUs. The power-off kills the agent and then detaches its programs one at a time, which, by the logs, took about 2 to
4 s. Until then the "dead" host opened flows, after the outage that the checker exempts, and the restart ended them. The simulator now first cuts
a killed host off from the borders. The test then passed 16 runs of 16, under more load. It is also `exclusive`.

## K35: what is still checked less strictly than promised

These limits are unchanged.

- The audit subtracts stalls without a bound, and permits 10% of loss beside a flood.
- The starvation test accepts flows without a reply at the end of the run.
- The TCP comparison needs a difference in four runs of four.
- CI runs neither the extended audit nor more than 1,000 seeds, and the namespace tests skip without root.

A bound on the first three would measure the machine, and fail at random. For example, with four clusters on four CPUs, where the whole run was a
stall, `check_floors` failed once: it subtracts no stall. The probable cause is that lost packets paused the holds of a VM's 64 ports.

An independent checker, a model, closed one part (N193). The starvation test judges the report's examples, which were the first ten in the order of the workers. Each of ten
workers gave up to three accepted ones, so a flow that broke for another reason in a later worker passed. The report now keeps the earliest, and `RunResultsTest` fails without
that. In ten runs, no worker had such a flow.

The rest stays open. With three clusters on four shared CPUs, the extended audit recorded 19 to 71 s of stalls per run, so any useful bound would have failed most runs.

## K36: `check_fenced_leases`

The check from 967fd65 is now in the audit. Its one failure there, an echo reply in `borders-on`, left no record, so the cause is an inference.

The check was unsound. It paired the first transmission of a tag with the first arrival of that tag. If a flow's first reply is lost and its host
reboots, the flow repeats its request from a new endpoint, and the server then streams equal tags to both endpoints. The old check takes the arrival
from the new one for a packet under the old, quarantined lease. The `borders` schedule pauses a border just before it kills a host, which is that case.
A run with more streams and reboots had 649 tags that went to two endpoints, though none was so timed as to trip the old check. A synthetic record does trip it.

A reply now counts only if every earlier transmission of its tag went to a quarantined lease. In that run, 8,833 replies were sent to such leases, and none passed.
