# Journal

The reasons for the design, including what failed. A file describes the system as it was when the file was written; the
[manual](../README.md#manual) describes today's. Testers and reviewers were models.

| Directory | Contents |
| --- | --- |
| [decisions](decisions) | One file per design decision: the problem, the options with their numbers, and the choice |
| [measurements](measurements) | Benchmark runs and profiles |
| [reviews](reviews) | Independent audits and reviews, and investigations of unstable tests |
| [bugs](bugs) | One note per bug, by component. A file's name starts with the bug's ID: `git ls-files 'journal/bugs/*/N44-*'`. A bug that a redesign fixed is named in that decision. |

## Decisions

### Flows and ports

- [Leases per VM](decisions/vm-leases.md): each block has one owner, so a host cannot confuse its VMs' ports.
- [Sharing a pool](decisions/sharing-policy.md): floors, a max-min fair budget, and a reserve for light VMs.
- [Demand prediction](decisions/demand-prediction.md): headroom follows two decaying counts of the busiest destination.
- [One flow table per VM](decisions/vm-flow-table.md): flat memory that the agent and its kernel program share.
- [Flow and hold tables](decisions/flow-and-hold-tables.md): the first layout, which the shared table replaced.
- [The translator's speed](decisions/translator-speed.md): prefetch stages, a short path through the same rules, and dense tables on huge pages.
- [Bounded work per call](decisions/translator-stalls.md): growth and expiry are incremental, for set-up p99.
- [Choosing a port](decisions/port-choice.md): one address per server, no shared port, and idle datagram flows as in Linux.
- [Endpoint-independent mapping](decisions/port-mapping.md): a socket's mapping is one more record of the flow table.
- [TCP under loss](decisions/tcp-under-loss.md): model endpoints check that no flow ends earlier than documented.

### Holds

- [DNS and ping during a probation](decisions/verified-flows.md): the agent delivers only a reply with its request's digest.
- [Zone quorums](decisions/zone-quorums.md): the membership states how many borders a fence may lack, and the witnesses are spread.
- [Operator policy](decisions/operator-policy.md): restrictions are resources of their own, and a rule has a kind instead of an order.
- [Source rules](decisions/source-rules.md): each rule is a pool without floors, whose ranges only the agent sees.
- [Address pools](decisions/address-pools.md): a gateway grows in the entry that would make it short, and borders write BIRD's routes.
- [Evacuation](decisions/evacuation.md): a VM that leaves a silent host has only its own leases fenced, and takes them over.
- [Long holds](decisions/long-holds.md): the tuple of a stream that was heard stays reserved, so no loss needs to be noticed.
- [Probation](decisions/probation.md): the next holder of a revoked block listens before it sends UDP or ICMP.

### Guests and host rules

- [Live migration](decisions/migration.md): flows follow only the same guest, and holds restart.
- [Failing closed without the agent](decisions/absent-agent.md): socket filters stop a VM at a change, and a guard process keeps them alive.
- [The systemd units](decisions/systemd-units.md): starts and reloads report their outcome, and are tested under QEMU.
- [Forwarding rules](decisions/forwarding-rules.md): the host routes an unbridged VM's packets, so that its IP firewall sees them.
- [The CNI plugin](decisions/cni-plugin.md): each ADD has a random guest ID, so the kernel's labels are the only state.
- [Guest identity](decisions/guest-identity.md): an alternative interface name binds a VM to its guest.
- [OVN](decisions/ovn-connector.md): each VM gets a local port on a transit switch, which OVN itself ties to the VM's port.
- [Guest IDs](decisions/guest-ids.md): the orchestrator labels each device, and a guest behind a switch must answer ARP.

### Agent

- [Host rules](decisions/host-policy.md): each VM takes the fastest path that applies the host's firewall and qdiscs.
- [One forwarding decision](decisions/forwarding-decision.md): every packet path calls the same checks, and `Vm` is split by job.
- [Kernel fast path](decisions/kernel-fast-path.md): tc programs forward TCP and UDP on hosts and borders.
- [The cost of the kernel programs](decisions/kernel-packet-cost.md): cache misses dominate; caches and overlapped loads remove a part.
- [Offloads in the tunnel](decisions/tunnel-offloads.md): UDP segments stay in the kernel, a veth pair merges TCP replies, and OVN can share the port.
- [Opening flows in the kernel](decisions/kernel-flow-opening.md): a first packet does not visit the daemon.
- [vhost-user guests](decisions/vhost-user.md): a separate process is a second fast path, and holds a TAP for each guest.
- [User-space packet path](decisions/agent-device-path.md): offloads end at the port, so the cores see ordinary packets.
- [Persistent memory](decisions/agent-restart.md): flows live in pinned maps, and outlive the process.
- [Reload by execve](decisions/agent-handover.md): the kernel guarantees one process per incarnation.
- [Probing borders](decisions/agent-border-probes.md): the probe rate follows traffic, so an idle agent stays idle.
- [Inbound floods](decisions/inbound-floods.md): the kernel drops a flooded address's packets before the tunnel socket.
- [Admission control](decisions/admission-control.md): each node judges its own queues, and one limit per VM refuses the heaviest first.
- [Sharing an uplink](decisions/bandwidth-sharing.md): one token bucket serves a fixed limit and a fair share.
- [Direct egress](decisions/direct-egress.md): a short permit from the borders replaces their outbound lease check.

### Borders

- [Packet path](decisions/border-packet-path.md): flat indexes and batched prefetches.
- [Kernel tables and XDP](decisions/border-xdp.md): arrays that the daemon maps, and one source for tc and XDP.
- [Routing](decisions/border-routing.md): BFD from the daemon to BIRD withdraws a hung forwarder.
- [Failing borders](decisions/failing-borders.md): borders probe each other and notify the hosts.
- [Start and membership](decisions/border-start-and-membership.md): two fence rounds, and evidence before forwarding.
- [Witnesses and permits](decisions/witnesses-and-permits.md): hosts remember fences, so a third of the borders may be dead.

### Control plane

- [Control protocol](decisions/control-protocol.md): any controller serves any agent, from a watermark.
- [Store recovery](decisions/store-recovery.md): an etcd member never votes from its own disk after a restart.
- [Restores](decisions/restores.md): any controller accepts, and the leader learns the replaced state from the borders.
- [Scale](decisions/control-plane-scale.md): the batching and snapshots that 3,000 hosts need.
- [The state leaves the main thread](decisions/state-off-the-main-thread.md): shared copies, tasks and chunked snapshots for 10,000 hosts.
- [Incremental pools](decisions/incremental-pools.md): a VM change touches one host.
- [Five controllers](decisions/controller-growth.md): growth by a cold start instead of joint quorums.

### Operations

- [API and manifests](decisions/api-and-manifests.md): one decoder and one all-or-nothing planner.
- [Lease history](decisions/lease-history.md): segment files on each controller, outside etcd.
- [Usage records](decisions/usage-records.md): cumulative periods that merge by maximum, outside the log.
- [Flow counts](decisions/flow-counts.md): each path sums by key, and the log has increments.
- [Status and diagnosis](decisions/truthful-status.md): what `status`, `diagnose` and `apply` may claim.
- [Enrollment](decisions/enrollment.md): certificates and revocations work without a store quorum.
- [Authority rotation](decisions/authority-rotation.md): both authorities are replaced without ending a flow.
- [Partial updates](decisions/partial-updates.md): a controller reads, merges, and writes with preconditions.
- [Scoped roles](decisions/scoped-roles.md): a certificate limited to one host or tenant.

### Structure and tests

- [The oldest live release](decisions/oldest-live-release.md): 0.2.0; leases without an owner are revoked.
- [Cores without I/O](decisions/cores-and-io.md): the daemons and the simulation drive the same classes.
- [Deterministic simulation](decisions/deterministic-simulation.md): real cores in virtual time, checked by mutants.
- [CI schedule](decisions/ci-schedule.md): cached lint, and stages that need no routing lock beside the exclusive tests.
- [Local clusters](decisions/local-cluster.md): side by side, and nothing is left behind.
- [Checking every packet](decisions/stand-in-checker.md): each packet carries its flow's identity.
- [Zones in the simulator](decisions/zone-scenarios.md): faults of a whole zone, and what the checker allows an evacuated VM.
- [The region's packet path](decisions/region-packet-path.md): timers between batches, and why `UDP_GRO` stays off.
- [The simulator on devices](decisions/simulator-on-devices.md): how kernel time is charged to the right node.

## Narrower cases

The notes on these fixed bugs describe narrower cases that remain, and that have no test.

W02, W31, W34, O12, H06, H08, H15, R01, R04, N03, N04, N08, N09, N15, N16, N20, N22, N23, N47, N54, N56, N68, N96, N98, N121, N128,
N137, N147, N150, N154, N156, N161, N169, N173, N181 to N184, N198, N200, N204, N215 to N218, N228, N231.
