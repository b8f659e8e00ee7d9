# Design review

## Problem

The components were written in parallel. Their dependencies already pointed one way, but nothing
checked that, and the large ones were flat: `src/controller` held over 60 files, `src/agent/nat`
over 50, and `src/io`, `src/api` and `src/border` over 30 each.

## Directories

Subdirectories were chosen from the include graph so that they form no cycle, also with their
parent. That decided some placements. `control_plane.h` is in `controller/interface` because the
log code includes it while the core includes the log code. `entry_builder.h` is in `allocation`,
not `leader`, because `fencing` needs it.

A component stays one CMake target. A target per subdirectory would enforce nothing, since every
target has `src/` on its include path. `tests/architecture` checks the includes instead, against the
table in `docs/architecture.md`, and each of its rules is tested with a planted violation. It reads
text, so it misses a system call that is declared only through a standard header.

It found one surprise: the flow tables' allocator started a thread that prefaults huge pages. That
thread has since moved to the daemon (`MemoryPreparer`).

## Duplicates

A line-based detector reported 126 pairs, 123 of them by shape alone, and none of the copies below.
Comparing symbol names between files, and searching for system calls and protobuf fields, found them.

| Logic | Now in |
| --- | --- |
| Underlay fields to and from `Endpoint` | `state/resources/underlay.h` |
| `sockaddr_in` conversion, `setsockopt` wrappers | `io/socket.h` |
| Interface by address, and its MTU | `io/device/interfaces.h` |
| The border's own netlink request | `RoutingRequest` |
| The border's own job thread | `WorkerThread` |
| Protocol names | `packet/parse.h` |
| The border tests' packet builders | `tests/packet/test_packets.h` |
| Repository paths in Python tests | `tests/support/repository.py` |

Similar code that stays separate:

- The stand-in has its own packet codec and checksum, so that its checker shares no defect with the NAT.
- `KeyedRateLimiter` is no `TokenBucket`, but a minimum interval per hash bucket.
- `store::Worker` cancels its tasks; `WorkerThread` finishes them.
- The enrollment JSON codec accepts absent fields, for version skew; the simulator's rejects them.

## Second review: the speed work after e6e4598

This review, by a model that wrote none of the code, covered the changes to the product, the checkers and the nftables comparison.
Everything below was found by reading; none of it had failed a test.

| Defect | Effect | Fix |
| --- | --- | --- |
| A full batch that emptied a receive queue left the backlog timer running. | On an idle host, the next packet after 250 ms was discarded as expired. | A backlog needs a packet that remains. |
| A device's backlog timer restarted only after 8 MiB. | A short standing queue of a slow VM was discarded every 250 ms. | Only a border's TUN queue expires, and a short one is delivered. |
| `CatchUpEvidence::current_time` was never set. | A dead peer with a newer revision blocked a start from disks (S9) indefinitely. | Set, and tested. |
| Reception cleared `PACKET_VNET_HDR` while send workers wrote to the socket. | Corrupt frames on Linux 6.1 with `--workers`. | Such a port is written by its reader's thread. |
| The kernel's table grew by its entries alone. | Exclusions of closed flows could fill its buckets, and it never grew. | Holds count toward the first step. |
| Any backlog prolonged the small receive buffer of a flood. | After one stall, a busy daemon kept 1 MB instead of 32 MB. | Only a queue of half that buffer prolongs it. |

No race was found between the programs and the daemon. The argument: a program publishes an opening before it
forwards the flow's first packet, and the translator adopts openings before it looks at a packet. It creates a
flow under the lock that the programs open flows under. Every tuple that it knows excludes its destination from
the unbound offers, and it withdraws all offers before it ends flows by force.

### Changed checkers and methods

| Change | Verdict |
| --- | --- |
| The simulation accepted a lost commit whenever no log had it. | Weaker: a defect that deleted a log would have passed. It now needs disk faults on a majority. |
| It exempts a flow by its lease's justified fence, not by a time window. | Stricter. |
| The stand-in ignores a takeover by a packet that arrives after its own flow's reuse delay. | As strict for every packet whose order is known. The others are counted, and their replies are still checked. |
| The recovery model's two rounds and empty border disks | Stricter. Two cold starts together with an empty border disk are not searched in CI. |
| The fake offload and its two tests were removed. | Weaker: nothing checked that packets in the kernel postpone the idle timeout. A test with the real program does now. |
| The audit exempts an overloaded agent from the 2 s bound, and packets in a daemon at its pause from the 4 s bound. | Both narrow new checks of limits outside P1 to P5, and the manual states both. The second is wider than needed: it cannot tell a queued packet from a read one. |
| Only blocknat had short timeouts in the nftables connection rows. | Unfair: conntrack's table was several times larger. It is now flushed each round, except beside 1M flows. |
| Ratios on veth | They include `bpf_redirect_peer`, which a VM's TAP device cannot use. The TAP rows represent VMs. |
| Stand-in links in shared memory | They remove kernel time that a deployment pays. Compare with earlier commits only with `--no-shared-memory`. |

The duplicate detector found no copied logic in the first 70 commits, and a search for identifiers that occur once
found no dead code. Every disk and wire format has a version that its reader verifies.

## Third review: before the first release

The line-based detector reported 147 pairs, all by shape alone. Reading the longest files found the copies.

| Finding | Change |
| --- | --- |
| `DatagramSocket` also decided when its queue expires or shrinks. | `ReceiveQueuePolicy`, which takes time as a parameter and has unit tests. It costs one clock read per batch, which was not measured. |
| `RecoveryCore` also validated, expired and broadcast statuses. | `RecoveryPeers` |
| `DeviceManager` also held the rules for TAPs and bridge ports. | `open_interface.h` |
| The stand-in's report also checked the expectations, and `run_context.h` held three concepts. | `expectations.h`, `run_results.h`, `run_settings.h`, `layout.h` |
| Two token buckets, two condition timers, two `make_apply_error`, two orderings of log positions, three setters of a socket's buffer size, four parsers of `--metrics`, four of a bounded duration | One of each |
| The API client included the server's `request.h`. `device` and `fastpath` used headers of targets that they did not link, and `io` linked `protocol` without using it. | `api/headers.h`; the link graph follows the includes. |
| No agent read `oversubscribed_gateway_ids`. | Removed |
| Metaphors: brake, ledger, overdraft, ticket, vacancy | Renamed. The alert is now `RevocationSuspended`. |

The deterministic simulation's fingerprint over 400 seeds was the same before and after the changes to the cores.

With `--batch-interval 0s`, agents and borders busy-waited while a stand-in ring was active. A polling reader now
sleeps for at least 50 us. Three alternating runs on a shared machine, at 500 connections/s of 8 kB each way:

| | Agent, cores | Border, cores | Set-up p50 |
| --- | --- | --- | --- |
| Before | 0.92-0.99 | 0.91-0.99 | 0.33-0.40 ms |
| After | 0.23-0.27 | 0.22-0.25 | 0.66-0.70 ms |

Two suspicions were wrong. The translator's `DropReason` and `ParseStatus` share no value, and the two ICMP error
handlers share only their call of `find_quoted_flow`. A search for Python tests without an assertion listed 14, and
each asserts through a helper.

### Not done

- The comparison of the link graph with the includes is manual; `tests/architecture` checks only the includes.

## Fourth review: agent, border and packet code

A model that wrote none of the code read every C++ file of `src/agent`, `src/border`, `src/packet`, `src/protocol`,
`src/base`, `apps/agent` and `apps/border`. No review has read every file of the other directories.

| Finding | Change |
| --- | --- |
| `HostAgent` also scheduled its reports. | `ReportScheduler`, with unit tests |
| `BorderMonitor` also ranked borders and sent data packets. | `BorderSelector` |
| `BorderCore` also tracked the controllers' heads and timeouts. | `ControllerTracker` |
| `translator.cpp` held configuration, leases and timers. | `translator_configuration.cpp`, `translator_leases.cpp`, `translator_state.cpp` |
| `lease_management.cpp` both requested and released blocks. | `block_demand.cpp`, `pool_evaluation.cpp` |
| `holds.cpp` also handled stray packets. | `stray_packets.cpp` |
| The agent's `monitoring.cpp` held metrics and readiness. | `metrics.cpp` |
| Two tunnel frame loops in the agent; three copies each of the `/leases` line, the copy into a packet arena, descriptor duplication and the decoding of a device port | One of each |
| No caller set `Packet::segment_size` or `has_partial_checksum`, since offloads are expanded before the core. | Removed, with their branches and two tests |

The third review had left the first two classes whole, because each half seemed to use most of the other's state. That
was wrong: the scheduler needs five flags, and the selector each border's ID, endpoint and health.

The first version of the shared frame loop moved the per-packet step into a method, which Clang did not inline. The
symbol table showed the added call, and the step went back into the loop's visitor.

The traces of simulation seeds 1 to 200 were identical after each change, as was the fingerprint of 3,000 seeds. The
machine was too busy for timing, so Callgrind counted the instructions in `translate_inbound`, `translate_outbound` and
`Translator::handle_timeout` during `translator_benchmark`, set-up included:

| Benchmark | Before | After |
| --- | --- | --- |
| `established_packet/40000` | 3,678M | 3,637M |
| `new_flow/40000` | 13,442M | 13,387M |

### Not changed

- `flow_lifecycle.cpp` also checks the VMs' limits, `port_allocator.cpp` also finds the busiest destination, and
  `forwarder.cpp` has both directions. The build has no link-time optimization, so a split would add calls per flow or
  per packet.
- `AgentDaemon` also schedules the reads of its sockets.
- `FastPathLoader` polls a `std::future` instead of using `WorkerThread`. A change would alter the timing of a handover.
- `GatewayConfig` is converted from the resource and from the handover snapshot. The two formats have separate versions.
- The border's `is_connection_request` is not the agent's `is_initial_syn`: it also matches a SYN with FIN or RST.
- The cores call `mmap` for their tables, and lock mutexes in the table allocator, `SharedState` and `BfdResponder`.

Three of the remaining second jobs were split afterwards. `SocketReader` took the scheduling of reads from `AgentDaemon`.
`flow_limits.h` and `floor_accounting.h` keep their per-flow functions inline, so they add no call.
