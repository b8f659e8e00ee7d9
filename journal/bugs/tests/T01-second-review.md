# T01: a second review of changed fault tests

A checker, a model that wrote none of these changes, ran each test's old form, and planted the violation that the test is meant to catch. Most runs were on a heavily loaded machine.
The review found two bugs, [N198](../agent/N198-no-standby-border.md) and [N201](../host-rules/N201-nftables-redirect-to-an-ifb.md), and made two tests stricter.

**Cost.** The test of N23 takes 2 s longer.

| Test | Old form | Planted violation | Verdict |
| --- | --- | --- | --- |
| `reassignment-after-revocation` with a ramp | Refuses 5.9% of the flows, with no other failure. It needs the short probation that was [W04](../holds/W04-short-probation.md). | A revoked lease that agents and borders keep: 470 misdelivered packets, against 293 in the old form. No revocation: 41% refused. Neither form detects the loss of the border's check alone. | The old form was wrong. |
| TCP comparison, repeated dialog | Only the nftables trial is repeated. blocknat's trial must succeed every time. | None: no assertion about blocknat changed. | As strict. |
| TCP comparison, four runs of four | As in 3ece287. nftables against itself differs in 9 of 6,065 cases. blocknat was worse in 21 on the kernel path and 13 in user space, and in 20 repetitions of each at most 5 times. | Repeated SYN-ACKs dropped always, or half of the time: 225 and 26 cases. A tenth of the time: none. | One run would fail at random. A rare fault passes. |
| Cold start beside dead borders, in the simulation | Failed 2 of 1,784 such outages. The new form repeated 2 of 1,800. With reduced durability, S3 requires that wait. | No witness rule: 3 of 8 seeds fail, at 12 outages each. Durability reduced without the 300 ms: 1 of 8. | The old form was wrong. |
| `check_address_moves` (N191) | Without the exemption, it rejects a real record in which the fence precedes the move. | That record fails once its fence is 2.5 s later. | Correct. A move up to 2 s before the fence passes, which allows for a replica's lag. |
| Upstream outage, three bursts | One burst passed 38 runs of 38, so the race of [N140](../holds/N140-outage-evidence-split.md) is rare. It is real by the code: packets in the sample of the last reception count as answered. | No suspicion: 3 cases of 3 fail. No peer's reception: 4 of 6 runs with four borders. | Kept: one burst would fail at random. |
| N23, repeated rounds | One round passed 32 runs of 32, and failed 6 of 6 when a border stalled for 1 s. | No counts of heard borders: fails. | One round is wrong, but one success among many would accept flapping. It now needs three in a row. |
| N117, repeated rounds | Passed 72 runs of 72, but a stall of 100 ms permits reordering. | The new form passed although the router dropped one datagram in 30, since it discarded each incomplete round. | Too weak. An incomplete round now needs a counted drop. That detects the loss, and passed 32 runs with stalls of up to 5 s. Without the diversion it fails. |
| Requests in an IFB after the close | It needs the NAT behind a shaped IFB, which the agent now refuses (N109). | It fails without both that refusal and the check for a closed TAP. The test of the next process fails without the refusal. | Correct, but the refusal masks the check for a closed TAP. |
| The qdisc of a closed TAP | It needs the NAT behind a qdisc, which the agent now refuses (N106). | No query of the link: 4 of 7 runs fail. In the others, Linux handled the carrier in time. | Correct. |
| Border priority, only replies | Passed 60 runs of 60. Its one recorded failure, a host with only the border that was cut off, is what N198 causes. | N198, which the new form misses. | It hid a fault. N198 has its own test. The requests stay out, since that failure did not recur and its cause is an inference. |

## An audit beside other clusters

One full test run failed in `stopped_agents-off`, on a machine that also ran other clusters. The audit recorded that the kernel's routing lock, which all namespaces share, was held for
11 s, and a restarted agent attached its VMs when it was free. The holder is unknown. The audit was not changed.
