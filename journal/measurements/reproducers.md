# The bugs that were known in release 0.2.0

Independent testers, all models, wrote a script for some of them, outside this repository. Another model ran each script and variant once at commit 05f14e14,
on two CPUs of a busy machine. All 29 runs passed. One script needs three CPUs, so a copy let its sender and its probe share one; that copy still fails with 0.2.0's daemons.
The 27 others passed again at commit 0f5d3678. A dash means that there is no script, or that its benchmark was not repeated. States and costs are from the linked notes.

## A reply reached another VM

| ID | State | Cost, or what was tried | Script |
| --- | --- | --- | --- |
| N241: dropped fragments counted as silence | [Fixed](../decisions/long-holds.md) | A stream reserves its tuple for 24 h. With 1% loss, 1 to 3% of QUIC and ping flows get such a hold too. A stream that no VM has heard remains (N341), as does QUIC (N310). | Passes |
| N152: a path MTU black hole | Fixed | As N241 | Passes |
| N141, N99: an outage beyond the router | Fixed | As N241 | 3 variants pass |
| N174, N131, N222: partial losses | Fixed | As N241 | - |
| N44: holds of up to 4 s | Fixed | Every hold lasts 5 s. | - |
| N230: a reissued block after a reboot | Fixed | Without a `guest_id`, 3 minutes without UDP other than DNS, in a short pool | - |
| N240: a controller at the backup's revision | [Fixed](../decisions/restores.md) | Without a quorum, UDP waits 10 minutes instead of 3, and lost border disks need one more command. Each restore's fence waits 4 s more. | Passes |
| N239, N194, N236, N221: a stale controller restores | Fixed | As N240 | 2 variants pass |
| N199, N238, N162: a restore before the borders start | Fixed | As N240 | 2 variants pass |
| N100: borders that the backup lacks | **Open** in part | A change is missed if over a third of the borders heard nothing and every controller loses it. Waiting for those borders would stop all grants. | Passes |
| N75, N106: a moved veth or reopened TAP | [Fixed](../decisions/absent-agent.md) | A guard process of 6 MB, and a lookup per packet, which was not timed | - |
| N81: a persistent TAP without BPF | [Fixed](../decisions/guest-ids.md) | It is refused without a `guest_id`. | - |
| W12, W16: a successor or a clone | **Open** in part | `guest_id` and five ARP probes a second cover the rest. A clone with the same addresses sends the same frames, without a `guest_id` or behind a switch. | 2 variants pass |

## A restriction was bypassed

| ID | State | Cost, or what was tried | Script |
| --- | --- | --- | --- |
| N242: forward rules on an unbridged TAP | [Fixed](../decisions/forwarding-rules.md) | The VMs that such rules concern are routed: a round trip of 27 instead of 20 µs, and 9 to 15% less TCP throughput. | Passes |
| N243: user-space Open vSwitch | Fixed | Such a port is refused. | - |
| W35: a rule while the agent is dead | **Open** in part | The host's own rules [stop the VM](../decisions/absent-agent.md). The control plane's cannot reach the host; stopping at a deadline would end every flow. | - |
| N244: a tenant lifts limits | [Fixed](../decisions/scoped-roles.md) | Defaults bind too, so a longer timeout needs an operator. | Passes |
| N245: a readable flow log | [Fixed](../bugs/operations/N245-files-readable-by-all.md) | A log shipper needs the group. | Passes |
| N212, O23: one timeout blocks new addresses | [Fixed](../decisions/restores.md) | Without a quorum, a new address still has a probation. | - |

## Lost data and broken connections

| ID | State | Cost, or what was tried | Script |
| --- | --- | --- | --- |
| N246: the history stops at 64 MiB | [Fixed](../decisions/lease-history.md) | Up to 256 MiB of records and three snapshots wait in memory. | - |
| N247: uncounted bytes | [Fixed](../decisions/usage-records.md) | At 10,000 hosts, 1.5 s of CPU every 5 s, and 840 MB in 90 days (extrapolated). A power loss costs 5 s of counts. | Passes |
| N248: resets behind a load balancer | [Fixed](../decisions/port-choice.md) | 5% more instructions per new flow. A VM with many destinations leases 4 to 16 blocks. UDP above 500 flows remains (N305). | Passes |
| N249: two addresses toward one server | Fixed | Four more probes per flow that overflows the first address | Passes |
| N250: a wrong flow count after a kill | Fixed | Sweeps recount after a restart. | 2 variants pass |
| N251: no resets after a move | [Fixed](../decisions/guest-ids.md) | Up to 16,384 resets per guest, which an agent's restart loses | - |
| N252: `ip neigh flush all` | [Fixed](../decisions/absent-agent.md) | As N75 | - |
| N253: a socket per datagram | [Fixed](../decisions/port-choice.md) | In a short pool, a reply after 30 s can reach another socket of the same guest. | Passes |

## False answers

| ID | State | Cost, or what was tried | Script |
| --- | --- | --- | --- |
| N254: `healthy` with an exhausted pool | [Fixed](../bugs/operations/N254-status-and-diagnosis-omissions.md) | Scripts that wait for nodes must read `nodes_healthy`. | Passes |
| N255: `diagnose` misses drops | Fixed | A flood of fragments can displace a real one from a border's 64 entries. | Passes |
| N256: no ping of the gateway | [Fixed](../bugs/agent/N256-gateway-ping.md) | It needs a running agent. | Passes |
| N257, N258: the status page, versions and alerts | Fixed | An unreported border's numbers are null in the API. | - |
| N259: `drained` after a rollback | [Fixed](../bugs/borders/N259-drained-after-rollback.md) | After 40 s the borders have left, and need up to 80 s. | - |
| N260: the manual's `forward` remedy | [Fixed](../decisions/forwarding-rules.md) | None | Passes |
| N261: the units under systemd | [Fixed](../decisions/systemd-units.md) | A test of 114 s under QEMU | Passes |

## Overload, zones and scale

| ID | State | Cost, or what was tried | Script |
| --- | --- | --- | --- |
| N262: a `UDP_SEGMENT` loop | **Open** in part | Segments [stay in the kernel](../decisions/tunnel-offloads.md), unless they lack DF and outnumber the ports of the VM's smallest block. More ports for UDP had drained the pool. | 2 variants pass |
| N263, N159, N203: no refusals in an overload | [Fixed](../decisions/admission-control.md) | A host at four times its capacity keeps 85 to 88% of its goodput. Quiet tenants' latency remains (N420). | - |
| N264: a starved agent | [Fixed](../bugs/agent/N264-starved-agent-breaks-flows.md) | A queue of 125 ms drops SYNs, also below a floor. | - |
| N265: no blocks after a zone's loss | [Fixed](../decisions/evacuation.md) | In a full pool, evacuated VMs wait 46 to 62 s. A permit needs 7 of 16 borders instead of 6. | - |
| N266: deleted VMs keep blocks | **Open** | [Three options](../decisions/incremental-pools.md#replacements-on-one-address-n266-open) were calculated, and none built: two change S6, and one is a smaller `block_size`. | - |
| N267: a resync of 10,000 hosts | [Fixed](../decisions/state-off-the-main-thread.md), slower than its target | 4.5 to 5.5 s against 2.5. At 5 million leases, a controller takes 16% more memory. | - |
| N268: `fence-command` as a partition heals | [Fixed](../bugs/borders/N268-fence-command-after-partition.md) | Such a fence takes 2 s longer. | - |
| N269: the simulator starves agents | [Fixed](../bugs/tests/N269-simulator-starves-agents.md) | None | - |
