# The orchestrator names the guest

Fixes W12, W16, N81, N251, N308 and N309. It builds on [binding a VM to its guest](guest-identity.md).

**Problem.** The agent inferred a VM's guest from its device, and about 30 bugs came from that. Each fix added a flag to
`device_manager.cpp`, which reached 813 lines without a unit test. Three cases had no fix, because they took absent
evidence for proof:

- **W16.** A clone on a new `vnet0` sends the same frames as the VM's guest after a restart. A controller's answer from
  just before a partition also confirmed the successor of a silent guest.
- **W12.** Behind a second switch, a guest can leave without any event on the host. The switch then floods its replies for
  as long as the peer sends.
- **N81.** Without BPF, a thread that is stopped between its check of the guest and its `write` delivers to a persistent
  TAP's next process.

## `guest_id` and the label

| Option | Result |
| --- | --- |
| A file or socket of the agent that maps IDs to interface indexes | Indexes are reused, and `attach` would need a running agent. |
| The interface's alias | Other software owns it. It is not unique, so two devices could claim a guest. |
| **An alternative name** | Chosen. The kernel keeps it unique, and it ends with the device. A guest with two NICs needs two IDs. |

A relabeled device must get no reply of its previous guest, even if the agent is dead. `attach` therefore deletes the watch's
neighbor entry, which stops both packet paths inside that call. It also resets the device's tag, so that a label that
leaves and returns during a pause still ends the flows.

The first `guest_id` must keep the flows in either order of `apply` and `attach`. So the agent labels a device itself, but
only the one on which it has heard the VM's guest. Labeling whatever the VM's name selects would have given the ID to a
refused stranger on `vnet0`. A pinned VM is asked by ARP after each restart, so that this evidence needs no stored flag.

A label is also evidence against a VM without a `guest_id`. A tester, a model, showed that a stale declaration took a device that
was labeled for another guest (N308). Such a VM now keeps a labeled device only if its guest was heard there before.

An agent of 0.2.0 would ignore the ID and attach by name, so it is not given such a VM.

## One state machine

`GuestIdentity` takes events and returns actions, and `get_permissions` is the only answer to "may this guest use the NAT?".
The evidence changes with the pass that has used it. The first draft changed it when the declaration arrived, which lifted
the pin while an older pass could still bind an unlabeled device.

A successor now always needs an answer that follows its device. That was rejected earlier because it delayed a first packet
by up to 1 s. The agent now reports at once, and the frames wait in the device's queue instead of being dropped.

## Guests behind a switch

No event exists, so replies need positive evidence: an ARP answer or a packet from the guest within 0.8 s. The kernel program
has that deadline too, and so fails closed without the agent.

| Option | Result |
| --- | --- |
| Probe every guest | A paused QEMU guest would lose its flows, although its TAP shows that it is still there. |
| Only stop the replies while nobody answers | A clone answers too, and inherits the flows. |
| Let each flow resume when the guest sends on it | A paused download never sends. It needs a probe and a state for each flow. |
| **End the flows after six unanswered probes, unless the VM has a `guest_id`** | Chosen. |

The count is of probes, not of time, so a stalled agent ends no flow. It defers up to 1,024 replies until the next answer.
While a guest is unresponsive its packets take the user-space path, where they count as evidence, so a guest that floods its
own queue keeps its flows. The first version of the program passed an expired port's replies to the daemon before it had tried
the other owners of a sliced block, which would have stopped their replies too.

Only the poll, every 5 s, noticed at first that a veth's peer had joined a bridge (N309). The filter for link notifications now
disarms the watch in that call.

**Cost.** Five ARP requests a second for each such guest. It gets no reply from 0.8 s after the agent's death. Without a
`guest_id`, a pause of 1.4 s ends its flows. [Promises](../../docs/promises.md) lists what remains invisible.

## A persistent TAP without BPF

Nothing but a BPF program runs inside the closing process's call, so the configuration is refused without a `guest_id`. With
one, every process on the TAP is the same VM. That alone would only move the race to `attach`, so the agent reserves the TAP,
and `attach` refuses another guest until the TAP is created anew. Waiting in `attach` for the agent's sockets to close was
rejected, because it fails while the agent is paused.

A veth without BPF has the same window if its peer changes its namespace. Refusing it would end every unprivileged
development cluster, so that remains an assumption.

## Resets after a move

A guest that has left gets no reset, and its idle connections never send (N251). The same holds if `host` changes while the
guest is paused. Only the previous agent knows the sequence numbers.

| Option | Result |
| --- | --- |
| Send them over the tunnel | Tunnel packets are not authenticated, and hosts do not know each other. |
| Put them in the log, or in every report | Most VMs that end have not moved. |
| **The leader fetches them with an agent query after a move** | Chosen. It changes no stored format. |

The new agent asks the guest by ARP, and sends the resets once it has heard it. A reset names a server and a port, so only the
same guest may get it: the one with the `guest_id`, or else the one with the same MAC address after a change of `host`.

**Limits.** 16,384 resets for a guest, and a connection needs one or two. They are in the agents' memory, so a restart or a reload
between the guest's departure and its arrival loses them.
