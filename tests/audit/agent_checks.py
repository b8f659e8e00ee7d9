"""Checks of the limits on paused, overloaded and reconfigured daemons, with the signature of those in flow_checks."""

import itertools

from audit.flow_checks import MAX_REPLY_LOSS, find_loss_intervals, get_excluded_intervals, get_idle_time
from audit.payload import Kind, Mode
from audit.record import get_duration_outside, group_by, merge_intervals
from audit.region import BORDERS, CONTROLLERS

RESERVATION_LIFETIME = 4
MAX_ROUND_TRIP_TIME = 4
FORWARDING_FAULTS = ("kill_node", "pause_node", "partition_node", "partition_border_from_host", "restart_nodes")


def check_paused_flow_creation(record, statistics):
    """A paused agent's kernel opens flows only on ports that were reserved in the last 4 s."""
    for pause in record.get_events("paused_agent"):
        for binding in record.bindings:
            start = record.get_flow_start(binding)
            if binding.flow_id[0] in pause.clients and pause.start < start and binding.first_arrival < pause.end:
                statistics["flows_opened_while_paused"] += 1
                if start > pause.start + RESERVATION_LIFETIME:
                    yield binding.first_departure, f"the paused {pause.node} used an expired reservation: {binding}"


def check_paused_forwarding(record, statistics):
    """The fast path of a paused agent that is not revoked continues to forward TCP and UDP flows.

    It cannot move them to another border, so the time in which a border is down or cut off is excluded.
    """
    excluded_intervals = merge_intervals(get_excluded_intervals(record) + [
        (fault.start, fault.end) for fault in record.get_events("fault")
        if fault.method in FORWARDING_FAULTS and any(border in str(fault.arguments) for border in BORDERS)])
    for pause in (event for event in record.get_events("paused_agent") if event.has_fast_path):
        for flow in record.flows:
            if flow.client not in pause.clients or flow.mode != Mode.LONG or flow.protocol == "icmp":
                continue
            packets = record.flow_packets.get((flow.client, flow.port), [])
            statistics["flows_of_paused_agents"] += flow.is_established and flow.start < pause.start < flow.end
            for start, end in find_loss_intervals(packets):
                start, end = max(start, pause.start), min(end, pause.end, get_idle_time(packets))
                if (loss := get_duration_outside(start, end, excluded_intervals)) > MAX_REPLY_LOSS:
                    yield start, f"{loss:.2f}s of lost replies on the paused {pause.node} in {flow}"


def check_overloaded_agents(record, statistics):
    """An overloaded agent drops packets, but delivers some in any 2 s. Echo replies never take the fast path."""
    for event in record.get_events("overloaded_agent"):
        times = sorted(packet.time for client in event.clients for packet in record.client_packets[client]
                       if packet.protocol == "icmp" and not packet.is_outgoing and not packet.is_error
                       and event.start < packet.time < event.end)
        statistics["replies_during_overload"] += len(times)
        for start, end in itertools.pairwise([event.start, *times, event.end]):
            if (gap := get_duration_outside(start, end, record.stalls)) > MAX_REPLY_LOSS:
                yield start, f"the overloaded {event.node} delivered no echo reply for {gap:.2f}s"


def get_first_times(packets, is_outgoing):
    """Returns {tag: time} of the UDP and ICMP requests and replies, each of which is sent once."""
    return {packet.tag: packet.time for packet in reversed(packets)
            if packet.is_outgoing == is_outgoing and packet.protocol != "tcp" and not packet.is_error
            and packet.tag and packet.tag.kind in (Kind.REQUEST, Kind.REPLY)}


def get_transit_time(record, entry_time, exit_time):
    """Excludes a pause that began after `entry_time`: the daemon may already have read the packet."""
    pauses = [(event.start, event.end) for event in record.get_events("paused_node") + record.get_events("paused_agent")
              if entry_time < event.start and event.end < exit_time and event.node not in CONTROLLERS]
    return get_duration_outside(entry_time, exit_time, merge_intervals(pauses))


def check_transit_time(record, statistics):
    """P1: a request and its reply spend at most 4 s inside the NAT. Stalls are not excluded."""
    server_arrivals, server_departures = (get_first_times(record.server_packets, flag) for flag in (False, True))
    for packets in record.client_packets.values():
        arrivals = get_first_times(packets, False)
        for request, departure in get_first_times(packets, True).items():
            reply = request._replace(kind=Kind.REPLY)
            duration = get_transit_time(record, departure, server_arrivals.get(request, departure))
            if reply in arrivals and reply in server_departures:
                duration += get_transit_time(record, server_departures[reply], arrivals[reply])
            statistics["max_transit_ms"] = max(statistics["max_transit_ms"], round(duration * 1000))
            if duration > MAX_ROUND_TRIP_TIME:
                yield departure, f"{request} and its reply spent {duration:.2f}s inside the NAT"


def check_port_limit(record, statistics):
    """A VM with max_ports_per_vm open or held ports toward a destination gets no further one, reserved or not."""
    groups = group_by(record.bindings, lambda binding: (binding.flow_id[0], binding.protocol, binding.destination))
    for event in record.get_events("port_limit"):
        for bindings in (bindings for key, bindings in groups.items() if key[0] in event.clients):
            for binding in bindings:
                start = record.get_flow_start(binding)
                if not event.start < start <= binding.first_arrival < event.end:
                    continue
                statistics["flows_under_port_limit"] += 1
                occupied = {other.endpoint for other in bindings if other.first_arrival < start
                            and other.get_expiry_time() > binding.first_arrival}
                if binding.endpoint not in occupied and len(occupied) >= event.limit:
                    yield binding.first_departure, f"{len(occupied)} ports in use, limit={event.limit}: {binding}"
