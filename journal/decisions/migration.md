# Live migration

## Problem

A change of `host` ended a VM's flows, and a region empties hypervisors every day. Commit 967fd65 had a modelled protocol, whose own
decisions are in that commit's `journal/migration.md`. On this tree it gave 20 of 20 replies to another guest, and lost holds. The protocol was
ported by hand, and identity and holds were redesigned. [models/migration.md](../../models/migration.md) has the result.

The roofline of an announced gap is one round trip between the hosts plus one pass over the source's table, which reads a cache line per record.
An unannounced one adds a commit, two TLS handshakes and the opening of the interface.

## The conflicts

| Conflict | Change | Test |
| --- | --- | --- |
| Another guest inherits the flows | Only an explicit action or an unchanged `guest_id` starts a move. The last slice names the owner's MAC address, and the VM stays frozen until that guest is accepted. | `test_other_guest_after_host_change.py`, `OtherGuestGetsNeitherTheRepliesNorTheTuplesOfADeclaredMove`, mutation `guest_check` |
| Hold credit is lost | The transfer counts all earlier time as loss. | `SilenceOnTheSourceDoesNotCountTowardAHold` |
| Aliases are not probed | Nothing expires on an alias. | `SilenceOnAnAliasEndsNoHold`, `ProbationStopsOnAnAlias...` |
| Records changed their meaning | The wire record has ages, and a former guest's record raises `unswept_epoch_count`. | `FlowRecordTest`, `ImportedRecordOfAFormerGuest...` |
| Identifications of shared blocks | An alias has only the VM's slice. | `SharedBlockMigrationTest` |
| Roles and waits | A hypervisor cannot move a suspended VM, and `--wait` waits for the move's source. | `OnlyAnOrchestratorMigratesASuspendedVm`, `test_source_relays_and_is_awaited...` |

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the guest is checked | In the destination's VM, apart from the move, which proceeds without a guest. A mismatch is an ordinary change of the guest, with resets and foreign holds. | Withholding the transfer until the guest is heard. `--wait` would wait for a boot, and a host between two moves never has a guest. |
| The source's loss totals | Not sent. Holds last up to one hold longer. | Sending them. The relay's losses are unknown anyway. |
| Flows on a slice | The move stays on its aliases until they end, or until the block can follow all of its owners. A slice is sealed only by a declaration, so no failure has to revoke it. | Ending them, as at first. Routing by slice, which changes every border table, fence and lease for the few gateways with more VMs than blocks. Taking the block along, which makes the neighbors depend on another host. |
| A source that is not connected | No move, so an evacuation is as fast as before. | A move that times out after half of `host_timeout`. |
| Moves on a border | The record carries both versions of the VM. | Deriving moves from the change set, which needs the VM table that borders keep encoded. |
| An announced VM on its destination | Derived from the move. | In `HostConfig.vms`, where an earlier agent would attach it. |
| Stopping the kernel program | `VmState::is_attached` is false. | A new flag, which would change the pinned layout. |
| Floods on relayed ports | Not limited. | 967fd65's receipts. |

## Faults that the tests found

- The planner gave one ID to two attachments, because an announced one did not raise the counter.
- A guest behind a switch that left for 1.2 s lost its flows at once: it still counted as present, so as its own successor.
- An alias marked its address as reachable. Where the router loops no probes, that stopped the address's hold clock for good.
- A VM that was unfrozen kept its withdrawn aliases open until its next evaluation, so the packets that had waited for the transfer opened flows that were then reset.
  `emptied-hosts.yaml` found it, as 5 refusals in 6,324 connections.
- N366, from an independent tester: a frozen VM is not swept, so a guest that arrived after its suspension received a reply. It is now swept when it is unfrozen.
- A review found four more. R1: a second move resized a table that the first was rebinding; `SecondMoveDuringAResize...` fails without the fix. R2: the final pass missed a segment that left the control word
  unchanged. R3: all long holds were in one message, which could exceed 4 MiB. R4: holds outside the sealed blocks were imported.
- Q2, from a second review: a switchover during the source hook's scan made it declare the VM again. It now reads the guest's state again first.
- N440, from an independent tester: the log refused a destination's long holds once the move had ended without a transfer, for example by a deletion of the VM.
  It now accepts any host's holds on a block whose VM is detached, as it does on a revoked block.
- In a mass move, over 1% of new connections repeated their first packet. A transfer took longer than `kMaxTransferWait`, so SYNs went through the source, and met borders that had
  the transfer. The destination now sends the unanswered SYNs and DNS queries again under the new lease. With 15 of 30 hosts emptied on three busy cores, the slowest of 27,198 TCP
  set-ups took 1,030, 1,005 and 1,005 ms before, and 411, 143 and 220 ms after, in alternate runs. A longer wait was rejected, because it lengthens every gap while no leader answers.
- N521: a controller that had just started, and led, had heard no agent yet. It refused an announcement, and took the source of a declaration for disconnected, which ended the flows.
  A registered host now counts as capable until its first heartbeat, for up to 3.5 s. `LeaderThatHasJustStarted...` fails without the fix.
- N522: once a failure was reported, the benchmark showed that 138 of a million records had not fit the destination. A table may be 78% full, and another hash seed then
  fills both buckets of too many tuples. The destination's table is now at most half full. `EveryFlowOfADenseTableFitsTheDestination` fails without that.
- A tester, a model, found three more. N541: `flows`, `diagnose` and `get vms` showed a sealed source's table as current. N549: new UDP flows got no refusal while the source was silent.
  N551: a repeated `host migrate --wait` found no VM, and so waited for no move.
- Removing the rule that a host seals only blocks that the log has given it has no counterexample in the model. It serves progress, not safety.

## Open

- The VM's counters in `get vms` restart. The source's last 5 s of usage stay in its `usage` file if it is powered off at once.
- `lookup` names no VM for the lease of a host between two overlapping moves, if the second was declared before the first transfer.
- `migrate_vms` works only on the datagram path, and the audit's moves are unannounced.
- A datagram other than a DNS query is lost if it goes through the source just as the borders get the transfer.
- Emptying 100 hosts was measured at 16 connections/s per host, not at the peak's 500.
- Evaluating a VM's ports when it is unfrozen may slow such an evacuation: 400 VMs on two busy cores took 588 ms (550-611) with it and 465 ms (427-515) without.
- The hook finds no VM that is named `NAME.HOST`.
