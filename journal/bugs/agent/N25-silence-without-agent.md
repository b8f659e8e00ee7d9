# N25: some traffic gets silence while the agent is dead (partly fixed)

**Found by** an independent tester (a model). It affects UDP with segmentation offload, `tap:` VMs, and a guest that
has not sent before.

**Cause.** The program leaves UDP segments to the agent, because a border behind virtual devices would receive them
unsplit. The agent's TAP loses its carrier with its process. A port is disabled until the agent has learned the guest's
MAC address.

**Fix for a new guest.** A guest that the program accepted by itself would bypass the agent's checks of its identity (P1). A refusal
needs no identity, so the program now answers such a guest's ARP request and refuses its TCP and UDP (`agent_down`). That code is a BPF
function of its own: inlined, it made the compiler access the context in a way that the verifier rejects.

**Cost.** A guest's first connection during a restart of the agent is refused instead of delayed.

**Open.** No fix was built for the other two. A refusal of the segments would end a QUIC connection that survives a restart now. A bridge
disables a TAP without a carrier, so a `tap:` VM would need the program on its guest's port, past the bridge's rules.
These designs were considered and not built:

| Design | Obstacle |
| --- | --- |
| Send the segments through the tunnel while the agent is dead | A border's daemon behind virtual devices would forward them as one datagram, which is a wrong answer instead of a loss. |
| Split them in the program: copy the payload, truncate the frame, and send a clone for each segment | It must tell them from fragmentation offload and a guest's tunnel, and check the guest's checksum position (P1). It could not be tested on Linux 6.1, where a rejected program disables the whole fast path. |
| Keep the TAP's carrier | Another process would have to hold its descriptor. |

**Tests.** The three tests `*_while_the_agent_is_dead` of `test_agent_packet_loss.py`, of which two are expected failures.

**Later.** [UDP segments now take the tunnel](../../decisions/tunnel-offloads.md), with or without the agent. Only the `tap:` case is open.
