"""Checks of the recorded packets and socket results.

A check yields (time, message) for each violation, and counts what it examined in `statistics`.
"""

import math

from audit.capture import ACK, RST, SYN
from audit.payload import CONTROL_CLIENT, REQUEST_INTERVAL, Kind, Mode
from audit.record import Binding, get_duration_outside, group_by, merge_intervals
from audit.region import ADDRESSES, IDLE_TIMEOUT, REUSE_DELAY

MAX_REPLY_LOSS = 2
MAX_FLOW_BYTES = 1 << 16  # No client sends more on one connection.
ROUTER_ADDRESS = "198.51.100.254"
# A revocation that was decided just before a host came back ends its flows a little later.
REVOCATION_MARGIN = 2
QUARANTINE = IDLE_TIMEOUT + REUSE_DELAY


def is_past_late_packet_limit(record, packet):
    """Whether the documented limit of P1 covers `packet`: its own VM has been silent for the timeout and the hold."""
    bindings = record.flow_bindings.get(packet.tag.flow_id)
    return (packet.protocol != "tcp" and bool(bindings)
            and packet.time - max(binding.last_departure for binding in bindings) > QUARANTINE)


def find_header_mismatch(first, packet):
    """Returns why `packet` does not answer the flow that starts with the packet `first`, or None."""
    if not first.is_outgoing or (first.protocol, first.destination, first.source) != (
            packet.protocol, packet.source, packet.destination):
        return "opened no flow for"
    if packet.flags & ACK and (packet.acknowledgment - first.sequence) % 2**32 > MAX_FLOW_BYTES:
        return f"has the initial sequence {first.sequence}, and received"
    return "received the SYN" if packet.flags & (SYN | ACK | RST) == SYN else None


def check_delivery(record, statistics):
    """P1: each packet on a VM's interface answers a flow that this VM opened."""
    statistics["unsolicited_packets"] = sum(
        1 for packet in record.server_packets
        if packet.is_outgoing and packet.tag and packet.tag.kind == Kind.UNSOLICITED)
    for (client, port), packets in record.flow_packets.items():
        for packet in (packet for packet in packets if not packet.is_outgoing):
            statistics["delivered_fragments" if port is None else "delivered_packets"] += 1
            if port is not None and (mismatch := find_header_mismatch(packets[0], packet)):
                yield packet.time, f"client {client} {mismatch} {packet}"
            elif packet.tag and packet.tag.kind == Kind.UNSOLICITED:
                yield packet.time, f"client {client} received the unsolicited {packet}"
            elif packet.tag and packet.tag.client != client:
                if is_past_late_packet_limit(record, packet):
                    statistics["packets_past_late_limit"] += 1
                else:
                    yield packet.time, f"client {client} received another VM's {packet}"


def check_payloads(record, statistics):
    """P1: no datagram or stream mixes the bytes of two flows."""
    for flow in record.flows:
        statistics["flows"] += 1
        if flow.outcome == "corrupt":
            yield flow.end, f"corrupt payload in {flow}"


def check_sources(record, statistics):
    """A packet leaves only with its own gateway's address, and a spoofed packet does not leave."""
    for packet in record.server_packets:
        if packet.is_outgoing or (packet.tag and packet.tag.client == CONTROL_CLIENT):
            continue
        if packet.source[0] != ROUTER_ADDRESS and packet.source[0] not in ADDRESSES.values():
            yield packet.time, f"the server received a private source in {packet}"
        elif packet.tag and packet.tag.kind == Kind.SPOOFED:
            yield packet.time, f"the server received the spoofed {packet}"
    for binding in record.bindings:
        statistics["bindings"] += 1
        expected = record.get_assignments(binding.flow_id[0], "address", binding.last_departure,
                                          max(binding.last_departure, binding.first_arrival))
        if binding.endpoint[0] not in expected:
            yield binding.last_departure, f"{binding} is not on its gateway's address {expected}"


def check_address_moves(record, statistics):
    """An address serves another gateway only after every flow and hold of the previous one has expired."""
    for address, bindings in group_by(record.bindings, lambda binding: binding.endpoint[0]).items():
        expiry_times = {}  # By gateway.
        for binding in bindings:
            gateway = record.clients[binding.flow_id[0]].gateway
            for previous in expiry_times.keys() - {gateway}:
                statistics["address_moves"] += 1
                if (remaining := expiry_times.pop(previous) - binding.first_arrival) > 0:
                    yield binding.first_arrival, f"{gateway} used {address} of {previous} {remaining:.3f}s early"
            expiry_times[gateway] = max(expiry_times.get(gateway, 0), binding.get_expiry_time())


def check_tuple_reuse(record, statistics):
    """P2, S10: a tuple has one live flow, and passes to another VM only after the timeout and the hold."""
    for bindings in group_by(record.bindings, Binding.get_tuple).values():
        for previous, current in zip(bindings, bindings[1:]):
            client = previous.flow_id[0]
            min_gap = 0 if previous.protocol == "tcp" else IDLE_TIMEOUT
            if client != current.flow_id[0]:
                statistics["tuples_reused_by_another_vm"] += 1
                statistics["tuples_reused_within_a_host"] += (
                    record.clients[client].host == record.clients[current.flow_id[0]].host)
                min_gap += REUSE_DELAY
            gap = current.first_arrival - previous.last_departure
            if gap < min_gap:
                yield current.first_arrival, f"reuse after {gap:.3f}s, expected {min_gap}s: {previous}, {current}"


def check_hold_restart(record, statistics):
    """S10: an inbound packet restarts a hold. Only without faults is it known to have reached the agent."""
    late_packets = group_by((packet for packet in record.server_packets if packet.is_outgoing and packet.tag
                             and packet.tag.kind == Kind.LATE_REPLY and packet.tag.mode == Mode.STREAM),
                            lambda packet: (packet.protocol, packet.destination, packet.source))
    for interval in record.get_events("fault_free"):
        statistics["fault_free_streams"] += sum(
            interval.start < packets[0].time < interval.end - QUARANTINE for packets in late_packets.values())
        for binding in record.bindings:
            start, end = binding.first_arrival - REUSE_DELAY, binding.first_departure
            earlier = [packet for packet in late_packets.get(binding.get_tuple(), [])
                       if packet.tag.client != binding.flow_id[0] and start < packet.time < end]
            # One packet may still be in transit, so the first of them must be a second old.
            if (interval.start < start and end < interval.end and earlier
                    and get_duration_outside(earlier[0].time, end, record.stalls) > 1):
                yield end, f"{binding} took a tuple that still received {earlier[0]}"


def find_loss_intervals(packets):
    """Yields (start, end) for each run of unanswered requests after the flow's first reply.

    An answered retransmission does not count: the backoff before it is TCP's delay, and not a loss.
    """
    request_times, is_established = [], False
    for packet in (packet for packet in packets if not packet.is_error):
        if not packet.is_outgoing:
            if len(request_times) > 1:
                yield request_times[0], min(request_times[-1], request_times[-2] + REQUEST_INTERVAL)
            request_times, is_established = [], True
        elif packet.tag and is_established:
            request_times.append(packet.time)
    if request_times:
        yield request_times[0], request_times[-1]


def get_excluded_intervals(record, client=None):
    """Returns the stalls, the outages of all borders, and the pauses and overloads of the agent of `client`."""
    agent_events = record.get_events("paused_agent") + record.get_events("overloaded_agent")
    events = record.get_events("border_outage") + [event for event in agent_events if client in event.clients]
    return merge_intervals(record.stalls + [(event.start, event.end) for event in events])


def get_idle_time(packets):
    """Returns when a stalled client first left its flow idle for most of IDLE_TIMEOUT, or infinity."""
    times = [packet.time for packet in packets if packet.is_outgoing and packet.protocol != "tcp"]
    return next((start for start, end in zip(times, times[1:]) if end - start > 0.75 * IDLE_TIMEOUT), math.inf)


def check_flow_survival(record, statistics):
    """P4: an established flow keeps its public endpoint, gets no error, and loses at most 2 s of replies."""
    excluded_intervals = {client: get_excluded_intervals(record, client) for client in record.clients}
    for flow in record.flows:
        # is_established is set by the first payload, but P4 covers a TCP flow from its SYN-ACK.
        is_tcp_timeout = flow.protocol == "tcp" and flow.outcome == "timeout"
        if not (is_tcp_timeout or (flow.mode == Mode.LONG and flow.is_established)):
            continue
        packets = record.flow_packets.get((flow.client, flow.port), [])
        deadline = min(record.get_disruption_time(flow.client, flow.start, REVOCATION_MARGIN), get_idle_time(packets))
        if is_tcp_timeout:
            deadline = min(deadline, flow.end)
        elif flow.end < deadline:
            statistics["protected_flows"] += 1
            if flow.outcome != "completed":
                yield flow.end, f"an established flow ended: {flow}"
            elif len(bindings := record.flow_bindings[flow.client, flow.port]) > 1:
                yield bindings[1].first_arrival, f"an established flow changed its public endpoint: {bindings}"
        for start, end in find_loss_intervals(packets):
            loss = get_duration_outside(start, min(end, deadline), excluded_intervals[flow.client])
            statistics["max_reply_loss_ms"] = max(statistics["max_reply_loss_ms"], round(loss * 1000))
            if loss > MAX_REPLY_LOSS:
                yield start, f"{loss:.2f}s of lost replies in {flow}"


def check_refusals(record, statistics):
    """P5: a new connection is established, or its socket reports the documented error."""
    exclusions = {client: get_excluded_intervals(record, client) for client in record.clients}
    for flow in record.flows:
        if flow.outcome == "refused":
            statistics[f"refused_{flow.protocol}"] += 1
        elif not flow.is_established and flow.end < record.get_disruption_time(flow.client, flow.start,
                                                                               REVOCATION_MARGIN):
            # A TCP connection is accepted with the SYN-ACK, so only its SYNs are attempts.
            last_attempt = max((packet.time for packet in record.flow_packets.get((flow.client, flow.port), [])
                                if packet.is_outgoing and packet.time < flow.end
                                and (flow.protocol != "tcp" or packet.flags & SYN)), default=flow.end)
            if (flow.outcome != "timeout"
                    or get_duration_outside(flow.start, last_attempt, exclusions[flow.client]) > MAX_REPLY_LOSS):
                yield flow.start, f"neither a reply nor a refusal: {flow}"


def get_floor_deadline(record, client, disruption):
    """Returns when `client` must have its floor again: one quarantine after the cluster recovers.

    A later round of faults can block the fence or restart the quarantine, until the client has a block again.
    """
    first_success = min((flow.start for flow in record.flows if flow.client == client and flow.is_established
                         and flow.start > disruption.end + REVOCATION_MARGIN), default=math.inf)
    deadline = disruption.end
    for event in record.get_events("round"):
        if event.start <= min(deadline, first_success):
            deadline = max(deadline, event.end + QUARANTINE + REVOCATION_MARGIN)
    return deadline


def check_floors(record, statistics):
    """A VM below min_ports_per_vm is not refused, unless it has lost its blocks and they are not yet replaced."""
    for client, flows in group_by(record.flows, lambda flow: flow.client).items():
        if record.clients[client].is_below_floor:
            statistics["flows_below_floor"] += len(flows)
            exemptions = [(event.start, get_floor_deadline(record, client, event))
                          for event in record.get_events("disruption") if client in event.clients]
            for flow in flows:
                if flow.outcome == "refused" and all(flow.end < start or end < flow.start for start, end in exemptions):
                    yield flow.start, f"refused below the floor: {flow}"


def check_dead_agents(record, statistics):
    """Nothing is forwarded on a dead agent's table."""
    for event in record.get_events("dead_node"):
        requests = {packet.tag for client in event.clients for packet in record.client_packets[client]
                    if packet.is_outgoing and packet.protocol != "tcp" and packet.tag and not packet.is_error
                    and event.start < packet.time < event.end}
        statistics["requests_to_dead_agents"] += len(requests)
        for packet in record.server_packets if requests else []:
            if packet.time < event.end and packet.tag in requests:
                yield packet.time, f"the dead {event.node} forwarded {packet}"
