# Bugs that the abandoned tree recorded

Commit 967fd65 is unreleased work on top of 3ece287: live migration, vhost-user, DPDK, AF_XDP, bandwidth limits, speed work and
some bug fixes. It never passed a full test run, so main continues from 3ece287 and takes single fixes from it.

A model compared that tree's closing note, changelog and journal with main's code at b15706c, and ran nothing. Most rows were then reproduced, and have
their own files. The last column names files and tests of 967fd65.

| Bug | On main | Fix and test in 967fd65 |
| --- | --- | --- |
| P1: a border's worker drops a stream's packets while address probes, which have their own socket, still return. Holds end although the peers send. | Fixed as N103 | `LossNotice` in `apps/border/border_daemon.cpp`, `apps/border/path_prober.cpp`, `src/agent/packet_path.cpp`; `test_peers_that_send_through_an_outage_reach_no_other_vm`, case `border-overload` |
| P3: an old disk ends with an uncommitted entry, and the borders or only the agents have another at that position. The cold start adopts the disk and loses a published commit (seed 19,191). | Fixed as N71 | `src/store/cold_start.cpp`, and a hash in agents' probes; `WaitsIfABorderHasAnotherEntryAtTheHeadOfTheSeed`, `WaitsIfAnAgentHasAnotherEntryAtTheHeadOfTheSeed` |
| P1: an agent trusts a router that has never returned a probe, so holds run through its outage. | Fixed as N104 | `src/agent/address_monitor.cpp`; `NeverTrustsARouterThatReturnsNoProbe` |
| P1: borders without an Ethernet next hop report that they loop no probes, with the same effect. | Fixed as N104 | `apps/border/tun_uplink.cpp`; the test of the first row, case `router-without-next-hop` |
| P1, P2: with direct egress on a `tx-gso-robust` uplink, such as virtio, a guest's checksum position can overwrite its translated port. | Fixed as N79 | `src/fastpath/agent/fabric_routes.cpp`; `WrongChecksumPositionReachesNoRobustDeviceWithDirectEgress` |
| P1, P2: a border's permit and a witness's contact age stop during a suspend. | Fixed as N102 | `apps/border/border_clock.h`, `src/fastpath/bpf/border_lookup.h`, `src/agent/host_agent.cpp`; `test_permit_expires_while_the_machine_is_suspended`, `ContactAgesWhileTheHostIsSuspended` |
| P2: a border that is deleted and confirmed down starts within 30 s, and forwards fenced leases. | Absent: main waits 40 s, as a unit test shows. | `src/controller/fencing/fence_barrier.cpp`; `RemovedBorderMustStayDownUntilTheWitnessesHaveLostContact` |
| P1: two VMs on a block of 0.1.0 use the same IP identifications, so a server can join their fragments. | Fixed as N95 | `src/agent/flow/identification.h`, `src/agent/nat/shared_blocks.cpp`; `VmsDivideTheIdentifications` |
| P1: a daemon that is paused between its check of the guest and its send delivers that batch to the TAP's next guest. | Fixed as N81 | Not fixed |
| A VM's veth moves to another namespace with the program attached, and gets a neighbor's index there. That neighbor lost its flows. | Fixed as N107 | Not fixed; the development cluster avoids it with unique indexes |
| Two CPUs open two flows for one socket, whose public port then changes. | Fixed as N92 | `src/agent/flow/opening.h`; `ConcurrentProgramsOpenOneFlowForOnePrivateKey`, `AThreadThatIsPreemptedAfterItsLookupOpensNoDuplicateFlow` |
| A resized table repeats recent IP identifications, and a server joined two datagrams of one VM. | Fixed as N93 | `src/agent/flow/identification.h`; `ResizedTableRepeatsNoIdentification` |
| An agent that is killed during a change of borders leaves flows without a next hop until it returns. | Fixed as N90 | `src/fastpath/agent/border_routes.cpp`; `EveryRouteStaysUsableWhileANewBorderIsLookedUp` |
| A border that briefly has no route sends its kernel's "network unreachable" to VMs, which abort connections. | Fixed as N101 | `apps/border/tun_uplink.cpp`; `test_missing_route_of_a_border_is_not_reported_to_the_vm` |
| A round trip above 40 ms counts as a peer's silence. The borders flap, and their notices keep the network congested. | Fixed as N89 | `src/border/paths/path_monitor.cpp`; `CongestionCausesFewNoticesAndDetectionRecoversAfterIt`, `JitteryRoundTripOf35MillisecondsCausesNoFalseAlarmAndFewProbes` |
| Requests waited 6 s in a starved agent, against a documented 1 s. | Fixed as N158 | `src/io/device/kernel_device.cpp`; `test_starved_agent_discards_a_vms_old_packets` |
| A discarded queue restarts the load shedder's grace period, so the agent alternates between admitting and discarding everything. | Fixed as N157 | `src/agent/load_shedder.h`; `DiscardingAQueueEndsTheGracePeriod` |
| An overload of the kernel path loses established flows' packets instead of refusing new ones. | **Open** as N159 | `src/agent/admission_control.cpp`; `OverloadLimitRefusesOnlyNewFlowsAndExpires` |
| False alarms use up the repeats of first packets, so a real failure gets none. | Fixed as N94 | `src/agent/first_packet_repeater.cpp`; `FalseAlarmsCauseNoRepeatAndDelayNone` |
| A reload restarts every unfinished probation, so frequent reloads keep a block from UDP. | Fixed as N105 | `src/agent/host_agent.cpp`, `src/protocol/handover.proto`; `test_streams_during_continuous_handovers_of_the_next_holder` |
| An address that moves during a quarantine waits the long quarantine instead of `reuse_delay`. | Documented, and on the safe side. Unchanged. | `src/state/cluster_state.cpp`, `src/state/lease_map.cpp`; `test_moved_address_serves_every_protocol_beside_a_fenced_block` |
| `certificate revoke` succeeds for a mistyped name. | Fixed as N84 | `apps/cli/commands/credential_commands.cpp`; `test_revoking_a_mistyped_role_or_name_fails` |
| `apply --wait` returns before the agent has created the VM's TAP, so `dev up` can find none. | Fixed as N110 | `src/api/changes/rollout_tracker.cpp`, `src/agent/vm_reconciler.cpp`; `test_apply_waits_until_the_agent_has_created_its_tap_device` |
| `doctor` says "as declared" before any egress probe, and passes while the daemon is still the old version. | Fixed as N85 | `src/install/doctor.cpp`; `test_doctor_warns_of_a_host_without_an_egress_permit`, `test_doctor_fails_until_an_upgraded_agent_has_reloaded` |
| `diagnose` blames closed connections and advises a lower `reuse_delay`, which frees no port and weakens P1. It also misstates a probation's length, and says that no packet leaves without the agent. | Fixed as N86 | `src/api/status/diagnosis.cpp`; `test_port_limit_is_explained_and_not_attributed_to_closed_connections` |
| The libvirt hook declares a guest again after its post-copy migration has failed. | Fixed as N82 | `deploy/libvirt/blocknat_hook.py`; `test_source_does_not_declare_a_guest_whose_post_copy_migration_has_failed` |
| Without systemd, removing the package leaves the agent's programs attached. | Fixed as N83 | `deploy/debian/prerm`; `test_package_removal_detaches_the_agents_kernel_programs` |
| A border's digest stays wrong after a corrupt kernel slot is overwritten. | Fixed as N91 | `src/fastpath/border/kernel_lease_table.cpp`; `DigestRecoversAfterACorruptSlotWasOverwritten` |
| The restore into a new cluster does not erase the old controllers, so `cluster init` refuses. | Fixed as N88 | The manual; no test |
| A diff joins all destination rules into one list. | Fixed as N87 | `apps/cli/output.cpp`; `test_diff_separates_destination_rules` |
| The development router inherits `arp_ignore`, starts without a blackhole route, and drops every packet while all borders' `/status` is slow. | Fixed as N77; `arp_ignore` does not apply. | `src/dev/dev_network.cpp`, `src/dev/ecmp_router.cpp`; no test found |
| P1: the next process on a persistent TAP gets the previous guest's replies. | Fixed as W16 and N35 | `src/fastpath/agent/tap_watcher.cpp`, `src/attachment/tap_monitor.cpp`; `tests/cluster/hosts/test_persistent_tap.py` |
| A crash before the write of `guests` loses replies, or hides a change of the guest. | Fixed as W14 | The guest's identity in `VmState`; `test_successor_without_the_guest_record_loses_no_reply` |
| P2: a stalled border extends an expired permit. | Fixed as N18 | `src/fastpath/border/border_fast_path.cpp`; `StalledDaemonDoesNotExtendAnExpiredPermit` |
| A border returns with an unpublished entry that a cold start replaced. A false `HistoryLost` stops all grants. | Fixed as N70 | `src/controller/log/history_monitor.cpp`; `UnpublishedEntryOnABorderIsNoHistoryLoss` |
| The leader aborts after an address has moved twice during a quarantine. | Fixed as N37 | `src/controller/fencing/transition_queue.cpp`; `OnlyTheLastMoveOfAnAddressEndsTheQuarantineOfItsPorts` |
| Sweeps starve the controllers after an overload. | Fixed as O09 | `src/agent/nat`; `IdleFlowCostsFewSweepsAndATimeoutStillEndsOnTime` |
| The upgrade of a full pool from 0.1.0 takes VMs' floors. | Fixed as W29 | `src/agent/nat/shared_blocks.cpp`; `EachVmGetsExactlyItsFloorOnDistinctTuples` |
| The agent's program does not load on Linux 6.1. | Fixed as N52 | `report_flow_event`; `tests/architecture/test_bpf_stack.py` |
| A TCP flood limit stops UDP holds and probations. | Fixed as O20 | `src/agent/flood_limiter.cpp`; `OnlyALimitOnDatagramsConcernsTheHoldsOfItsAddress` |
| The probe of a duplicate TCP connection is dropped. | Fixed as N01 | `src/agent/flow/tcp_state_machine.h`; `ProbeOfADuplicateConnectionPassesOnlyAfterThePeersReset` |
| A controller of 0.1.0 rejects the new CLI's `settings`. | Fixed as R07 | `src/config/manifest_encoder.cpp`; `OmitsTheDefaultEgressThatTheFirstReleaseRejects` |
| P1, P2: anycast routers count as one. | Absent: main's fences use no router evidence. | `test_router_addresses_are_no_evidence_by_default` |
| P2: a second `confirm-down` misses another border's restart, and the first never expires. | Absent: main has one confirmation. | `src/controller/fencing/fence_barrier.cpp`; `RestartOfAnotherBorderVoidsTheFirstConfirmation`, `FirstConfirmationExpires` |
| XDP drops full-size outbound packets at an MTU of 1,500. | Absent: main has no devmap program. | `src/fastpath/bpf/border_xdp.h`; the audit's `xdp` path |

That tree's audit check `check_fenced_leases` failed once in its last CI run. [T01](../bugs/tests/T01-loosened-checks.md) has the probable cause, and the check's port.
