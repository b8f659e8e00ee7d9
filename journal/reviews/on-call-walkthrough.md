# Following the deployment guide and the runbook

## Problem

Every command had a test on one machine, in namespaces that our own launcher prepared. Nobody had
installed the package and answered an alert from the documents alone.

## Method

Ten 2-core virtual machines: three controllers and a spare, three borders with BIRD, a BIRD router that
also ran Prometheus and the CLI, and two hosts with two namespace VMs each. The underlay was VXLAN. The
packaged alert rules ran with every `for` cut to 3 s. The daemons were first started by hand. Later one
controller, all borders and one agent ran under the packaged units, with systemd 252 in a container; the
fast path and `systemctl reload` worked there.

| Action | Alerts that fired | The entry's advice |
| --- | --- | --- |
| One VM sends from 64,000 ports to one destination | PoolLow, PoolExhaustionPredicted, PoolExhausted | A second address gave free blocks at once. |
| A VM exceeds `max_ports_per_vm` | VmLimitReached | Its output was not captured. |
| `min_ports_per_vm: 40000` | FloorReduced | Worked. |
| Two controllers killed | NoLeader, StoreUnavailable, HostRefusingConnections, NodeDown | Starting one restored the leader, and `controller replace` moved the other. |
| A host and a border cut off | FenceBlocked, HostsDisconnected, BorderOutOfSync | Power-off and `confirm-down` ended the fence. |
| BGP disabled on the remaining borders | BorderUnhealthy, NoHealthyBorder | It named the routing session. |
| Full disks on the leader and a host | StoreMemberNotVoting, StoreUnavailable, LeaseHistoryGap, FlowLogIncomplete | After space was freed, `status` had no alert. |

Two TCP connections with ten round trips a second lasted through the exhausted pool, a border drain, an
agent handover, a host's isolation from the controllers, the loss of the quorum and the replacement. Their
slowest round trip was 70 ms.

Not provoked: WatermarkStalled, HistoryLost, RevocationBrake and CertificateExpiring. A package upgrade was
not run, and the restore was followed only into its quarantine.

## What failed

| Observation | Change |
| --- | --- |
| The first connection timed out. The guide never enabled `net.ipv4.ip_forward`; the borders announced their routes, reported `healthy` and raised no alert. Only `doctor` knew. | Such a border reports `uplink_down` and is withdrawn. The guide sets the parameter and installs BIRD. |
| `doctor` passed on a border in `uplink_down`. | It checks the condition. |
| The runbook pairs `doctor` with a full disk, which it did not check. | It checks the data directory's file system. |
| After a restore, with every block in quarantine, `diagnose` advised a new address and a connection pool. | It says that revoked blocks return by themselves. |
| StoreUnavailable fired for one failed member while the cluster had a leader. The entry described only a cold start. | The entry covers both. |
| NodeDown kept firing for a replaced controller's old address. | Both documents say to update the scrape target. |

Left as found: a VM's count of created connections seemed to restart at a handover, and
the host with the full disk also reported `grant_timeout` refusals while the leader's disk was full. We did
not measure how long they lasted.

## Operators' mistakes

Before the first release, commands with common mistakes were run against a development cluster. Bad manifests
(tabs, CIDR notation, missing units, typographic quotes) all got a file, line and cause. These did not go well:

| Observation | Change |
| --- | --- |
| Deleting every border, as `apply --prune` does for a file without `borders`, stopped all traffic. The dry run said "0 live flows would be cut", and afterwards `status` said "healthy" and `doctor` passed. | It needs confirmation, counts every flow, and raises an alert. It is not refused: a region's only border may have to be deleted. |
| An empty argument selected the default: `delete vm ""` succeeded, and `get vm ""` listed every VM. | It is a usage error. |
| `get vm NAME --host OTHER` ignored the filter. | It is an error. |
| `border list` answered "A subcommand is required". | The error lists the commands. |
| Draining a gateway's only address warned of oversubscription. | It warns that every new connection is refused. |
