"""Checks of the recorded lease tables, API writes and histories, with the signature of those in flow_checks."""

import bisect
import collections
import itertools
import math

from audit.record import Lease, get_duration_outside, group_by
from audit.region import BLOCK_SIZES, BORDERS, CONTROLLERS, REUSE_DELAY

MAX_CONVERGENCE_TIME = 10
MAX_REPLICA_LAG = 2
FINAL_TABLE_COUNT = 4
FLOW_LOG_DELAY = 1  # The agent writes every 100 ms, unless it waits for a CPU.


def get_active_blocks(snapshot):
    return {lease[:4] for lease in snapshot.leases if lease.state == "leased"}


def get_snapshots_after(snapshots, time):
    return snapshots[bisect.bisect_left(snapshots, time, key=lambda snapshot: snapshot.start):]


def find_convergence_time(snapshots, border, start):
    """Returns when the table of `border` first equals the committed map after `start`, or None.

    The map changes under load, so a table is compared with the controllers' maps read just before and after it.
    """
    committed = sorted((snapshot for node in CONTROLLERS for snapshot in get_snapshots_after(snapshots[node], start)),
                       key=lambda snapshot: snapshot.start)
    for table in get_snapshots_after(snapshots[border], start):
        earlier = [snapshot for snapshot in committed if snapshot.end <= table.start]
        later = [snapshot for snapshot in committed if snapshot.start >= table.end]
        if earlier and later:
            before, actual, after = map(get_active_blocks, (earlier[-1], table, later[0]))
            if before & after <= actual <= before | after:
                return table.end
    return None


def check_convergence(record, statistics):
    """P5: each border has the committed lease map within 10 s of the last repair, and at the end of the run."""
    for border in BORDERS:
        final_tables = record.snapshots[border][-FINAL_TABLE_COUNT:]
        if final_tables and not find_convergence_time(record.snapshots | {border: final_tables}, border, 0):
            yield final_tables[0].start, f"{border} ended with another table than the controllers"
    for repair in record.get_events("repair"):
        for border in BORDERS:
            end = find_convergence_time(record.snapshots, border, repair.time)
            if end is None:
                yield repair.time, f"{border} never converged"
                continue
            duration = get_duration_outside(repair.time, end, record.get_stalls([border]))
            statistics["max_convergence_ms"] = max(statistics["max_convergence_ms"], round(duration * 1000))
            if duration > MAX_CONVERGENCE_TIME:
                yield repair.time, f"{border} converged after {duration:.1f}s"


def check_border_exits(record, statistics):
    """P5: a border ends by itself, or by the fence command, only in a round in which it could be silent."""
    for event in record.get_events("fenced_border"):
        statistics["fenced_borders"] += 1
        start = max(interval.start for interval in record.get_events("round") if interval.start < event.time)
        if not any(start <= fault.start < event.time and event.node in str(fault.arguments)
                   for fault in record.get_events("fault")):
            yield event.time, f"{event.node} exited without a fault"


def list_revoked_leases(record):
    return {lease for event in record.get_events("leases") for lease in (Lease(*row) for row in event.added)
            if lease.state in ("fencing", "quarantined")}


def find_quarantine_times(record):
    """Returns {public endpoint: the times at which a controller first showed its block as quarantined}."""
    times = collections.defaultdict(list)
    for event in record.get_events("leases"):
        for lease in (Lease(*row) for row in event.added):
            if lease.state == "quarantined":
                for port in range(lease.first_port, lease.first_port + lease.port_count):
                    times[lease.address, port].append(event.end)
    return times


def find_revoked_endpoints(record):
    return {(lease.address, lease.first_port + offset)
            for lease in list_revoked_leases(record) for offset in range(lease.port_count)}


def check_block_reuse(record, statistics):
    """P2, S6, S7, S10: a VM uses a block only after every flow and hold of its previous owner has expired.

    After a revocation, TCP and ICMP, whose replies are verified, need to wait only for REUSE_DELAY after the previous
    owner's last packet.
    """
    revoked_endpoints = find_revoked_endpoints(record)
    blocks = {}  # {block: {client: (the time of its last packet, the end of its last hold)}}
    for binding in record.bindings:
        client, (address, port) = binding.flow_id[0], binding.endpoint
        owners = blocks.setdefault((address, port // BLOCK_SIZES[record.clients[client].gateway]), {})
        for previous in owners.keys() - {client}:
            last_use_time, expiry_time = owners[previous]
            if binding.protocol != "udp" and binding.endpoint in revoked_endpoints and any(
                    start < binding.first_arrival and last_use_time < end + REUSE_DELAY
                    for start, end in record.get_client_intervals("disruption", previous)):
                expiry_time = last_use_time + REUSE_DELAY
            else:
                del owners[previous]
                statistics["blocks_reused_by_another_vm"] += 1
            if (remaining := expiry_time - binding.first_arrival) > 0:
                yield binding.first_arrival, f"a block of client {previous} was used {remaining:.3f}s early: {binding}"
        last_use_time, expiry_time = owners.get(client, (0, 0))
        owners[client] = max(last_use_time, binding.last_departure), max(expiry_time, binding.get_expiry_time())


def check_lease_uniqueness(record, statistics):
    """P3: a lease ID names one block and one host on every node and at all times, and a block has one lease."""
    blocks, hosts = {}, {}
    for node, snapshots in record.snapshots.items():
        previous = frozenset()
        for snapshot in snapshots:
            added, previous = snapshot.leases - previous, snapshot.leases
            # A block that stays quarantined when its address moves has no lease, and the ID 0.
            for lease in added:
                if lease.id == 0:
                    if lease.state == "leased":
                        yield snapshot.end, f"{node} has {lease} without a lease ID"
                elif blocks.setdefault(lease.id, lease[:4]) != lease[:4] or (
                        lease.host and hosts.setdefault(lease.id, lease.host) != lease.host):
                    yield snapshot.end, f"{node} has {lease}, also issued as {blocks[lease.id]} {hosts.get(lease.id)}"
            if added and len({(lease.address, lease.first_port) for lease in previous}) < len(previous):
                yield snapshot.end, f"{node} has two leases for one block, one of them in {sorted(added)[:5]}"
    statistics["leases"] = len(blocks)


def check_lease_history(record, statistics):
    """P3: no controller's map moves backward, whatever disk it restarts with."""
    ranks = {"leased": 0, "fencing": 1, "quarantined": 2, "free": 3}
    revoked_ids = set()
    for node in CONTROLLERS:
        states, previous = {}, frozenset()
        for snapshot in record.snapshots[node]:
            changes = {lease.id: "free" for lease in previous - snapshot.leases}
            changes |= {lease.id: lease.state for lease in snapshot.leases - previous}
            changes.pop(0, None)
            for lease_id, state in changes.items():
                if ranks[state] < ranks[states.get(lease_id, "leased")]:
                    yield snapshot.end, f"lease {lease_id} went from {states[lease_id]} to {state} on {node}"
                if state in ("fencing", "quarantined"):
                    revoked_ids.add(lease_id)
            states |= changes
            previous = snapshot.leases
    statistics["revoked_leases"] = len(revoked_ids)


def has_same_owner(record, lease, successor, time):
    """Whether `successor`, read before `time`, can belong to the VM of `lease`. A deleted VM has no name."""
    return successor.owners == lease.owners or (successor.owners == "[None]" and any(
        event.time < time and str([event.vm]) == lease.owners for event in record.get_events("vm_deletion")))


def is_transfer(record, lease, successor, time):
    """Whether `successor`, read before `time`, follows the VM of `lease` in a live migration."""
    return successor[1:4] == lease[1:4] and successor.owners == lease.owners and any(
        event.host == successor.host != lease.host and event.time < time
        and str([record.clients[event.client].vm]) == lease.owners for event in record.get_events("live_migration"))


def find_lease_ends(record):
    """Returns {lease: (last seen, first missed)} from the controller whose map lost the lease first.

    It omits a lease that another one for the same VMs replaced: a VM may get its own block back at once.
    If the address moves, a fenced lease continues as a quarantine with the ID 0, and ends with that.
    """
    ends, replaced_leases = {}, set()
    for node in CONTROLLERS:
        moved_leases = {}  # By address, first port and port count.
        for previous, current in itertools.pairwise(record.snapshots[node]):
            removed, added = previous.leases - current.leases, current.leases - previous.leases
            changed_ids = {lease.id for lease in added}
            ended_leases = [lease._replace(state="free") for lease in removed if lease.id not in {0, *changed_ids}]
            ended_leases += [moved_leases.pop(lease[1:4]) for lease in removed
                             if lease.id == 0 and lease[1:4] in moved_leases]
            for lease in ended_leases:
                if any(other.id == 0 and other[1:4] == lease[1:4] for other in added):
                    moved_leases[lease[1:4]] = lease
                    continue
                if any(other[1:5] == lease[1:5] and has_same_owner(record, lease, other, current.end)
                       or is_transfer(record, lease, other, current.end) for other in added):
                    replaced_leases.add(lease)
                if lease not in ends or current.end < ends[lease][1]:
                    ends[lease] = previous.start, current.end
    return {lease: times for lease, times in ends.items() if lease not in replaced_leases}


def check_lease_ends(record, statistics):
    """P3, S6, S7: a lease stays in the committed map until the flows and holds that it has carried have expired.

    A revoked one stays for REUSE_DELAY after its last packet. The probation of the next lease covers the rest.
    """
    bindings = group_by(record.bindings, lambda binding: binding.endpoint)
    revoked_leases = list_revoked_leases(record)
    revoked_ids = {lease.id for lease in revoked_leases}
    for lease, (last_seen, first_missed) in find_lease_ends(record).items():
        statistics["ended_leases"] += 1
        # The flows that ended before this lease began count toward the revoked one before it.
        has_revoked_predecessor = any(other.id < lease.id and other[1:4] == lease[1:4] for other in revoked_leases)
        start_time = min(event.start for event in record.get_events("leases")
                         if any(row[0] == lease.id for row in event.added)) if has_revoked_predecessor else 0
        for port in range(lease.first_port, lease.first_port + lease.port_count):
            for binding in bindings[lease.address, port]:
                if binding.last_departure < start_time:
                    continue
                is_revoked = lease.id in revoked_ids
                expiry_time = binding.last_departure + REUSE_DELAY if is_revoked else binding.get_expiry_time()
                if binding.first_arrival < last_seen - MAX_REPLICA_LAG and first_missed < expiry_time:
                    yield first_missed, f"{lease} ended before the hold of {binding}"


def find_quarantines(record):
    """Returns {public endpoint: [(start, end)]}, the intervals in which its lease was certainly quarantined."""
    first_seen, last_seen = {}, collections.defaultdict(dict)
    for node in CONTROLLERS:
        for snapshot in record.snapshots[node]:
            for lease in (lease[:4] for lease in snapshot.leases if lease.state == "quarantined" and lease.id != 0):
                first_seen[lease] = min(first_seen.get(lease, math.inf), snapshot.end)
                last_seen[lease][node] = snapshot.start
    quarantines = collections.defaultdict(list)
    for lease, times in last_seen.items():
        _, address, first_port, port_count = lease
        # The leader is among the controllers, and no replica that answers lags it by more than MAX_REPLICA_LAG.
        end = max(min(times.get(node, 0) for node in CONTROLLERS), max(times.values()) - MAX_REPLICA_LAG)
        for port in range(first_port, first_port + port_count):
            quarantines[address, port].append((first_seen[lease], end))
    return dict(quarantines)


def check_fenced_leases(record, statistics):
    """P2, S5, S7: no packet passes under a fenced lease, although a crashed agent's kernel program still uses it."""
    quarantines = find_quarantines(record)

    def is_fenced(endpoint, departure_time, arrival_time):
        return any(start < departure_time and arrival_time < end for start, end in quarantines.get(endpoint, []))

    for packet in (packet for packet in record.server_packets if packet.source in quarantines):
        if (departure := record.find_departure(packet)) and is_fenced(packet.source, departure[1], packet.time):
            yield packet.time, f"the request {packet} passed under a fenced lease"
    replies = group_by(itertools.chain(*record.tuple_replies.values()), lambda packet: packet.tag)
    statistics["replies_to_fenced_leases"] = sum(
        is_fenced(packet.destination, packet.time, packet.time) for packet in itertools.chain(*replies.values()))
    for packet in itertools.chain(*record.client_packets.values()):
        if packet.is_outgoing or packet.is_error:
            continue
        # A flow whose request was repeated from a new endpoint has a stream to each, with equal tags.
        candidates = [reply for reply in replies.get(packet.tag, [])
                      if reply.time <= packet.time and reply.destination[1] is not None]
        if candidates and all(is_fenced(reply.destination, reply.time, packet.time) for reply in candidates):
            yield packet.time, f"the reply {candidates[-1]} passed under a fenced lease"


def check_durability(record, statistics):
    """P3: every controller ends with every write that any of them acknowledged."""
    for final_read in record.get_events("final_read"):
        statistics["acknowledged_writes"] = len(record.get_events("write"))
        names = set(final_read.names)
        for write in record.get_events("write"):
            is_due = write.node == final_read.node or write.time < final_read.time - MAX_REPLICA_LAG
            if is_due and write.name not in names:
                yield write.time, f"{final_read.node} lacks {write.name}, which {write.node} acknowledged"


def check_lookups(record, statistics):
    """`blocknat lookup` names the tenant and the one VM that used a public port, or reports a gap."""
    for event in record.get_events("lookup"):
        client = record.clients[event.client]
        if any(lease["tenant"] == client.gateway and [vm["name"] for vm in lease["candidate_vms"]] == [client.vm]
               for lease in event.response["leases"]):
            statistics["correct_lookups"] += 1
        elif event.response["complete"]:
            yield 0, f"lookup does not name only {client.vm}: {event.response}"


def check_flow_log(record, statistics):
    """The flow log attributes a public endpoint to the VM that the server saw behind it."""
    entries = group_by((entry for entry in record.flow_log if entry.event == "created"),
                       lambda entry: (entry.protocol, entry.public, int(entry.private.split(":")[1])))
    has_gap = any(entry.event == "gap" for entry in record.flow_log)
    # A crash loses the last lines, and an old or empty disk all earlier ones.
    restart_times = {event.node: event.end for event in record.get_events("dead_node")}
    for binding in record.bindings:
        client, port = binding.flow_id
        names = [entry.vm for entry in entries.get((binding.protocol, "{}:{}".format(*binding.endpoint), port), [])]
        if record.clients[client].vm in names:
            statistics["logged_flows"] += 1
        elif any(start - FLOW_LOG_DELAY < binding.first_arrival and binding.first_departure < end
                 for start, end in record.get_client_intervals("agent_kill", client)):
            statistics["flows_unlogged_at_crash"] += 1
        elif not has_gap and record.clients[client].has_flow_log and all(
                binding.first_departure > restart_times.get(host, 0)
                for host in record.get_assignments(client, "host", binding.first_departure, binding.first_arrival)):
            yield binding.first_departure, f"the flow log has the VMs {names} for {binding}"
