# Which documented limits were bugs

Every caveat in `docs/` (except the simulator's pages) and every switch that is off by default on the
agent and the border was read with one question: does it hide a wrong delivery, a loss or a leak under
default settings?

## A `tap:` port on a shared bridge: fixed

The docs warned that a neighbor could take a VM's MAC address and get its replies, which breaks P1. No
hostile neighbor is needed: a bridge forgets an idle MAC address after 300 s and then floods its frames,
while a TCP flow lives for 7,440 s.

| Option | Result |
| --- | --- |
| Declare the MAC address | A neighbor can still use it. |
| Pin it to its first bridge port with a sticky entry | Stops diversion. But a neighbor that sends first locks the VM out, and can still open flows whose replies go to the VM. |
| **Detach the TAP while its bridge has a third port** | Chosen. `diagnose vm` names the fix, which is to declare the VM's own port. |

The first two were rejected by reasoning. The docs had sent users of VLAN filtering to `tap:`, because the
gateway's forwarding entry was on the bridge device and missed the tenant's VLAN. It is now on the VM's
port, and follows its VLANs. A switch that the agent cannot see, such as Open vSwitch, remains an
assumption of P1.

## A border that loses a minority of the hosts: fixed, with a delay

Such a border stayed healthy, and lost its share of those hosts' replies until the underlay was repaired.

| Option | Result |
| --- | --- |
| Deprioritize the border | One host's fault would remove a border for all, and two such faults can leave no correct choice. |
| Every border echoes every host each second | 16 wake-ups a second per agent, about 0.15% of a core by extrapolation, on top of 0.1% with a budget of 0.2%. |
| **The agent reports a silent border through another** | Chosen. Agents already probe in rotation, so idle ones pay nothing. |

A plain "relay for me" request would make a restarted border relay for all 3,000 hosts until each probed
it again. The report is therefore a check that the border answers directly, and only its repetition starts
a relay. Relayed frames keep their lease ID and are never relayed again, so S5 is unchanged.

With 3 borders and 40 flows, all replies arrived again 0.5 to 0.7 s after the fault (three runs on each
packet path, shared machine). With 16 borders the bound is 4.4 s, checked in virtual time. That exceeds the
2 s that P4 promises for crashes; closing the gap would take up to 14 probes a second from every active agent.

## Idle cost

- In a two-host region the borders' echoes cost an idle agent 0.45 to 0.66% of a core. A border without
  inbound traffic now echoes once a second: 0.10 to 0.11% (three 8 s samples, 3 borders, fast path on,
  shared machine). An idle host beside a busy one in such a region still pays the old cost.
- The fast path's 23 MB stays above the 5 MB target. 20 MiB is the kernel's flow table, which is allocated
  whole. Mapping it lazily would only hide it, and growing it means a reload that forwards in user space
  just when traffic peaks. `--fast-path-flows 16384` makes it 1.3 MiB.

## Read and kept

| Caveat | Why it is no wrong result |
| --- | --- |
| No fence command by default | Revoked blocks wait, and an alert fires. |
| The agent is no host firewall | Linux does not forward by default, and the gateway's MAC address is not the host's. |
| Late UDP packets; the unauthenticated underlay | Stated assumptions of P1. |
| One or two borders; a border removed while down | The tier waits, or the disk counts as the one old disk. |
| Gaps in the flow log and the lease history | Each is recorded and reported. |
| A join token works until it expires | It admits one name and can be revoked. Single use would prevent a retry after a lost response. |
| `blocknat ui` serves every local user | An explicit command; read-only status routes on loopback. |
| Agent `--workers`, `flow_log` off | Speed and privacy only. |

## Second review: the speed work after e6e4598

Three limits of the first review are gone: the relay's bound is [1.7 s](../decisions/agent-border-probes.md), the kernel's table
grows with use, and the agent completes the checksums inside a VM's own tunnel. These were added:

| Caveat or switch | Why it is no wrong result under the defaults |
| --- | --- |
| Timeouts plus `reuse_delay` must be well above 4 s | The defaults give 120 s. Lower values are still accepted. |
| A batch in progress is late by a whole stall | A border checks the clock just before it sends, and no check can be atomic with the system call. A stall there of over 120 s is the late packet that P1 already excludes. |
| An inbound flood loses the packets of flows outside the fast path | Loss only. The tunnel socket has no fairness between tenants, which remains a real limit. |
| No relay while two borders are congested | Loss only, and under two faults at once. |
| UDP segmentation from a veth needs `CAP_BPF` before Linux 6.2 | The packets are counted, with a warning. |
| The kernel opens flows for up to 4 s while the agent is paused | Only on ports that were reserved for that VM, and borders still enforce fences. |
| `--background-cpus`, `--compress-bundles` | Speed only. Each says in the code why it is off. |

## Third review: before the first release

All figures are from a 32-core machine with a load average of 10 to 70.

### Growth of the kernel's flow table: fixed

Growth destroyed the fast path and attached a new one, so all flows ran in user space meanwhile.

| Option | Result |
| --- | --- |
| Take the flows back, swap the programs atomically, install the flows again | Not built. Every packet queues while the agent copies, which overflows the sockets at kernel rates. |
| Entries in several maps that never move | Not built. A branch on every lookup. |
| **Move one flow at a time; the old programs tail-call the new ones on a miss; then update the links** | Chosen. A flow is always in one of the two tables, and only a miss tries the tail call. |

Beside a download of 300,000 packets, growth to 820,000 flows sent 30,055, 41,567 and 274,459 of them through
user space before, and none after (alternating runs). The counters no longer restart at each step. The growth
tests also pass on Linux 6.1 under emulation. The tail call's cost per packet was not measured.

### A complete checksum that looks partial: found and fixed

The download still lost 2 to 7 packets, also with a fixed table, and the VM counted them as `UdpInCsumErrors`.
One checksum in 65,536 equals its pseudo-header's sum. If a border forwards from its UDP socket over a virtual
link, the outer checksum is pending, and the agent's program took that for the inner one. It now requires an
outer checksum of zero. Afterwards 0 of 900,000 packets were lost.

The same coincidence remains possible, by reading, for a guest's own UDP tunnel with outer checksums and an
offloaded inner checksum. A program cannot read which checksum is pending.

### A reload lost packets: fixed

Detaching a VM before draining the ring dropped its queued first packets, and on a bridge port the program
stopped taking frames before the socket's filter accepted them. Both orders are reversed. The filter and the
program cannot change atomically, so a bridge port can duplicate packets at that moment, but loses none.

### The test with both daemons paused: a race in the test

With four clusters on two cores it failed in 7 of 120 runs. Table growth, loading and a lock held by the paused
agent were wrong guesses: the interface counters showed the replies ending at the router, which had correctly
withdrawn the paused border. The transfer usually finished before that. The test now pins the route and waits
for the withdrawal first: 0 of 120 failed.

### A batch that is late by a whole stall: narrowed

A signal stops a thread when a system call returns, so a border's one check per batch let the rest of the batch
leave after the pause. It now checks before each write to the TUN device and each batch of 128 datagrams, and
counts what it discards. An agent needs no check: a reply in hand is already addressed to its own VM, and a
request's flow does not age during the stall.

### Kept

| Caveat | Why |
| --- | --- |
| Timeouts plus `reuse_delay` of 4 s or less | Not a default, and tests need such values. `apply` now warns. |
| A paused agent's flows stay on a failed border | P4 requires a hypervisor that is up. Without the fast path, a pause stops all its flows. |
| A partly lossy border keeps its share | It has neither crashed nor restarted (P4). The result is loss, as on any lossy link. |
| An inbound flood drops a host's user-space traffic | Overload is outside P4, and P5 is about blocks. A fix needs a queue per tenant in front of the tunnel socket. |
