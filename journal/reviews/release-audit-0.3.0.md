# Release audit of 0.3.0

The tester was a model that wrote none of the product or of [the audit](../../tests/audit/README.md). It ran 14 random schedules with new seeds, once each, on a busy machine.
No packet reached a wrong VM, no tuple or block was reused early, and no commit was lost. Nine runs passed. Five failed a check of availability, [for the causes below](#failed-runs).

## Promises and their checks

| Source | Promise | Check in these runs | Other tests |
| --- | --- | --- | --- |
| Brief, P1 | Only the originating VM gets a packet, and none that is unsolicited | `check_delivery`, `check_payloads`, `check_sources` | Deterministic simulation, `tests/cluster/packets` |
| Brief, P2 | One live flow per tuple; a block is reused only after its fence or expiry | `check_tuple_reuse`, `check_block_reuse`, `check_fenced_leases`, `check_address_moves` | Spin models, `reassignment-*` scenarios |
| Brief, P3 | A committed lease is durable, and issued once | `check_lease_uniqueness`, `check_lease_history`, `check_durability` | `test_store.py`, `test_grant_steps.py` |
| Brief, P4 | At most 2 s of lost replies in faults of borders and controllers | `check_flow_survival` | `border-*` and `control-plane-*` scenarios |
| Brief, P5 | Explicit refusals; convergence within 10 s | `check_refusals`, `check_convergence` | Every fault scenario |
| Brief | A crawler does not starve its neighbors | `check_floors` | `scenarios/ports` |
| Brief | The peak load, and resync storms | None | `scenarios/region` |
| migration | A move keeps ports and flows | `check_flow_survival`, for unannounced moves | `test_moves.py`, `test_move_faults.py`, `test_shared_block_moves.py`, `test_vhost_user.py` |
| zones | Local egress; blocks return and other flows continue while a zone is down; evacuation | None | `test_zones.py`, `test_zone_outages.py`, `zone-*` scenarios |
| policy | Denials, allowlists, ceilings, suspension, limits per VM | Only `check_port_limit` | `test_operator_policy.py`, `test_move_policy.py` |
| overload | The busiest VMs are refused; fair sharing; bandwidth limits | None | `test_device_overload.py`, `test_overload_scenarios.py`, `test_bandwidth.py` |
| peer-to-peer | One endpoint per socket; filtering per destination | New: mappings, probe delivery | `test_mapping.py`, `test_mapping_after_move.py` |
| source-rules | A rule's destinations, and no others, see its addresses | New: source rules | `test_source_rules.py` |
| flow-log | Each flow names its VM, and each packet counts once | `check_flow_log`; new: excess and missing counts | `test_flow_log_counts.py`, `test_flow_log_shipping.py` |

The audit's README lists the promises of the other pages.

## Runs

*Features* marks a modified copy of the audit, which is not in the repository. Three gateways had a source rule, two or three had `mapping: endpoint_independent`, and at least two
had `flow_log`. The schedules also drew live migrations. Each VM opened one more UDP socket a second, which sent to six peers while a seventh sent unsolicited packets.
The copy's `check_floors` skips a rule's destinations, which have no floors.

| Seed | Path | Rounds | Features | Commit | Result |
| --- | --- | --- | --- | --- | --- |
| 867648 | `off` | 10 | | f252aeaf | Passed |
| 425261 | `off` | 8 | Yes | f252aeaf | Failed: A |
| 963406 | `off` | 8 | Yes | f252aeaf | Passed |
| 391119 | `on` | 10 | | f252aeaf | Passed |
| 997269 | `logged` | 8 | Yes | f252aeaf | Failed: B, C |
| 685221 | `logged` | 8 | Yes | f252aeaf | Passed |
| 533311 | `logged` | 8 | | 7df7e317 | Passed |
| 629997 | `direct` | 8 | | f252aeaf | Passed |
| 947413 | `xdp` | 10 | | f252aeaf | Passed |
| 751158 | `xdp` | 8 | Yes | f252aeaf | Failed: A |
| 636229 | `xdp` | 8 | | 7df7e317 | Passed |
| 595774 | `vhost-user` | 10 | | f252aeaf | Failed: A |
| 835417 | `vhost-user` | 8 | Yes | f252aeaf | Failed: D |
| 849591 | `vhost-user` | 8 | | 7df7e317 | Passed |

The two commits' programs differ only in lookups and flow searches. The runs had 861,745 flows and 3.36 million delivered packets. 27,151 tuples and 225 blocks passed to another VM.
Borders converged within 1.1 s. No run was inconclusive.

### Failed runs

| | Violations | Cause |
| --- | --- | --- |
| A | 237 refusals below a floor, in three runs | All borders were down. Each refusal came between 3.4 s after the outage began and 20 ms after its end, which matches the documented `no_border`; the record has no reasons. `check_floors` lacks that exemption, so it fails on such a seed. |
| B | One UDP flow with neither a reply nor a refusal for 5 s | Its agent was dead while one border could not reach its host: the known issue N168, N185, N197. |
| C | Five flows lost up to 2.13 s of replies | An unannounced migration while the controllers lost 20% of their packets. Such a switch needs a controller, and the manual gives its gap no limit. The flows survived. |
| D | 53 violations of flow survival, at three migrations | The copy's error. The audit attaches a veth before it creates a vhost-user device, and deleting a VM's device ends its flows. |

## The new checks

A separate checker parsed the captures of the six runs with features. Its final version found no violation.

| Check | Examined | Planted, and found in each of the six records |
| --- | --- | --- |
| Source rules | 93,870 packets to a rule's destinations, and 2.16 million to others | An ordinary address toward a rule's destination; a reserved one toward another |
| Mappings | 1,928 sockets; 243 more were exempt because their VM was disrupted | A second endpoint |
| Probe delivery | 438,849 replies | Another VM's reply; a packet from a peer that was not contacted |
| Excess counts | 317,106 flows, of which 94% equal the VM's capture in all four counts | A repeated event; an event of another VM |
| Missing counts | The inbound packets of 285,026 flows, apart from those near an agent's crash or before a reboot | A VM's events removed |

The first version reported three false kinds, and was corrected after each was traced:

- Two unmapped sockets of one VM may share a port. A packet from one socket's peer to that port is then its reply, although the server aimed it at the other.
- The log counts each segment of an offloaded TCP frame, and the capture shows one frame.
- An agent's crash also loses the last 5 s of counts of a VM that was just deleted.

Inbound counts are bounded by what the server sent. Nine flows of the run D counted more replies than their VM captured. Why the other 6% are below the captures was not
examined flow by flow: those include refusals, the NAT's own resets, and the counts that a crash loses.

## Not covered

- Zones, policy, overload, floods, announced migrations, shared blocks, OVN, CNI, libvirt, DPDK, the upgrade, and scale. Only the other tests cover them.
- Live migration of vhost-user guests under faults (D), and changes of a rule's destinations or of `mapping` under faults.
- A lower bound on outbound counts and on bytes, and the central store of the flow log.
- The [reproducers of earlier bugs](../measurements/reproducers.md), which another tester ran at an earlier commit.
- The manual was read for contradictions, and its options, metrics, keys, alerts and test names were searched for in the sources. Its procedures were not run.
