"""Checks of flow survival, refusals and floors (P4, P5), with the signature of those in flow_checks."""

import bisect
import itertools
import math

from audit.capture import ACK, RST, SYN
from audit.flood import Target
from audit.payload import FRAGMENTED_SIZE, REQUEST_INTERVAL, Kind, Mode
from audit.record import get_duration_outside, group_by, merge_intervals
from audit.region import BORDERS, CONTROLLERS, HOST_TIMEOUT, IDLE_TIMEOUT, QUARANTINE

MAX_REPLY_LOSS = 2
# TCP sends the segments of one transmission within this time.
MAX_BURST_DURATION = REQUEST_INTERVAL / 2
# A revocation that was decided just before a host came back ends its flows a little later.
REVOCATION_MARGIN = 2
# A holder has HOST_TIMEOUT and two quarantines to release an address. A third follows its revocation.
MAX_ADDRESS_MOVE_DURATION = HOST_TIMEOUT + 3 * QUARANTINE


def is_answer(packet, request):
    """An ACK for a probe does not answer a request that it does not acknowledge."""
    return (packet.protocol != "tcp" or packet.tag or packet.flags != ACK
            or 0 < (packet.acknowledgment - request.sequence) % 2**32 < 2**31)


def is_acknowledged(request, packet):
    return is_answer(packet, request) or any((request.sequence - first) % 2**32 < (end - first) % 2**32
                                             for first, end in packet.sack_blocks)


def list_times_before_last_burst(packets):
    """Returns the times of the sorted `packets` before the last transmission, which may have several segments."""
    times, burst_sequences = [packet.time for packet in packets], set()
    for packet in reversed(packets):
        if packet.time < packets[-1].time - MAX_BURST_DURATION or packet.sequence in burst_sequences:
            break
        burst_sequences.add(packet.sequence)
    return times[:len(times) - len(burst_sequences)]


def find_unanswered_requests(packets):
    """Yields (start, end) for each run of unanswered requests after the flow's first reply.

    An answered retransmission does not count: the backoff before it is TCP's delay, and not a loss. Nor does the
    last copy of a segment that the server acknowledges while an earlier transmission is unanswered.
    """
    requests, last_copies, is_established = [], {}, False
    for packet in packets:
        if packet.is_outgoing:
            if packet.tag and is_established:
                requests.append(packet)
                last_copies[packet.sequence] = packet
        elif not requests or is_answer(packet, requests[0]):
            if lost_times := list_times_before_last_burst(requests):
                yield lost_times[0], min(requests[-1].time, lost_times[-1] + REQUEST_INTERVAL)
            requests, last_copies, is_established = [], {}, True
        else:
            for request in [request for request in last_copies.values() if is_acknowledged(request, packet)]:
                requests.remove(last_copies.pop(request.sequence))
    if requests:
        yield requests[0].time, requests[-1].time


def find_undelivered_replies(transmissions, packets):
    """Yields (start, end) for each run of the server's `transmissions` in which no reply reached the VM."""
    arrival_times = [packet.time for packet in packets
                     if not packet.is_outgoing and packet.tag and packet.tag.kind == Kind.REPLY]
    for arrival_count, run in itertools.groupby(
            transmissions, lambda packet: bisect.bisect_left(arrival_times, packet.time)):
        # As with requests, the backoff before the transmission that arrived is not a loss.
        has_arrival = arrival_count < len(arrival_times)
        if lost_times := list_times_before_last_burst(list(run)) if has_arrival else [packet.time for packet in run]:
            yield lost_times[0], lost_times[-1]


def get_request_loss_limit(packets, end):
    """Returns until when before `end` unanswered requests count as lost.

    The backoff after the last one counts only if that was lost while other segments arrived.
    """
    request_time = max((packet.time for packet in packets if packet.is_outgoing and packet.tag and packet.time <= end),
                       default=end)
    offsets = [packet.time - request_time for packet in packets if not packet.is_outgoing]
    was_path_up = all(any(0 < sign * offset < 2 * REQUEST_INTERVAL for offset in offsets) for sign in (-1, 1))
    return end if was_path_up else min(end, request_time + REQUEST_INTERVAL)


def find_loss_intervals(record, flow, packets, end):
    """Yields (start, end) for each time before `end` in which `flow` lost its replies.

    A TCP client sends probes at a fixed rate, so any silence counts, whether or not TCP retransmitted in it.
    """
    packets = [packet for packet in packets if not packet.is_error]
    for loss_start, loss_end in find_unanswered_requests(packets):
        yield loss_start, min(loss_end, get_request_loss_limit(packets, end))
    if flow.protocol == "tcp":
        for loss_start, loss_end in find_undelivered_replies(record.flow_replies[flow.client, flow.port], packets):
            yield loss_start, min(loss_end, end, flow.end)
        arrival_times = [packet.time for packet in packets if not packet.is_outgoing and packet.time < flow.end]
        for previous_time, next_time in itertools.pairwise([*arrival_times, flow.end]):
            if next_time - previous_time > 2 * REQUEST_INTERVAL:
                yield previous_time + REQUEST_INTERVAL, min(next_time, end)


def get_excluded_intervals(record, client, *agent_intervals):
    """Returns the stalls on the path of `client`, the outages of all borders, and `agent_intervals`."""
    outages = [(event.start, event.end) for event in record.get_events("border_outage")]
    return merge_intervals([*record.get_client_stalls(client), *outages, *agent_intervals])


def is_limited_flow(record, flow_id, overload):
    """Whether the limits on the floods of the event `overload` apply to a public endpoint of the flow."""
    return any(Target(*target).is_limited(binding.protocol, binding.endpoint)
               for target in overload.targets for binding in record.flow_bindings[flow_id])


def find_flood_exemptions(record, flow):
    """Yields the intervals in which a flood may drop the replies of `flow`.

    A flood drops only replies outside the fast path, which a reload detaches: those that match its limit, or any if
    the VMs' own traffic can saturate the agent.
    """
    for event in (event for event in record.get_events("overloaded_agent") if flow.client in event.clients):
        if not (event.is_starved or is_limited_flow(record, (flow.client, flow.port), event)):
            continue
        if not (event.has_fast_path and flow.protocol != "icmp" and flow.start < event.start):
            yield event.start, event.end
        yield from ((fault.start, fault.end) for fault in record.get_handovers(event.node)
                    if event.start < fault.start < event.end)


def get_loss_exemptions(record, flow):
    """check_paused_forwarding covers the pauses."""
    return get_excluded_intervals(record, flow.client, *flow.stalls, *find_flood_exemptions(record, flow),
                                  *record.get_client_intervals("stopped_agent", flow.client))


def find_protected_intervals(record, flow, packets):
    """Yields (start, end) from a reply to the next event that may end `flow`.

    Those are the disruptions of its VM, and a stalled client that leaves it idle for most of IDLE_TIMEOUT.
    """
    times = [packet.time for packet in packets if packet.is_outgoing and packet.protocol != "tcp"]
    idle_intervals = [(start, end) for start, end in itertools.pairwise(times) if end - start > 0.75 * IDLE_TIMEOUT]
    gaps = merge_intervals(idle_intervals + record.get_client_intervals("disruption", flow.client, REVOCATION_MARGIN))
    reply_times = [packet.time for packet in packets
                   if not (packet.is_outgoing or packet.is_error or packet.flags & RST)]
    for (_, gap_end), (end, _) in itertools.pairwise([(-math.inf, -math.inf), *gaps, (math.inf, math.inf)]):
        if start := next((time for time in reply_times if gap_end < time < end), None):
            yield start, end


def check_flow_survival(record, statistics):
    """P4: an established flow keeps its public endpoint, gets no error, and loses at most 2 s of replies."""
    for flow in record.flows:
        # is_established is set by the first payload, but P4 covers a TCP flow from its SYN-ACK.
        is_tcp_timeout = flow.protocol == "tcp" and flow.outcome == "timeout"
        if not (is_tcp_timeout or (flow.mode == Mode.LONG and flow.is_established)):
            continue
        packets = record.flow_packets.get((flow.client, flow.port), [])
        for start, end in find_protected_intervals(record, flow, packets):
            if is_tcp_timeout:
                end = min(end, flow.end)
            elif start < flow.end < end:
                statistics["protected_flows"] += 1
                if flow.outcome != "completed":
                    yield flow.end, f"an established flow ended: {flow}"
            for binding in record.flow_bindings[flow.client, flow.port][1:]:
                if start < binding.first_departure and binding.first_arrival < min(end, flow.end + REQUEST_INTERVAL):
                    yield binding.first_arrival, f"an established flow changed its public endpoint: {binding}"
            for loss_start, loss_end in find_loss_intervals(record, flow, packets, end):
                loss = get_duration_outside(max(loss_start, start), loss_end, get_loss_exemptions(record, flow))
                statistics["max_reply_loss_ms"] = max(statistics["max_reply_loss_ms"], round(loss * 1000))
                if loss > MAX_REPLY_LOSS:
                    yield loss_start, f"{loss:.2f}s of lost replies in {flow}"


def get_unanswered_duration(record, flow):
    """Returns for how long `flow` tried to connect while its agent or the kernel program could accept or refuse it."""
    flow_id = flow.client, flow.port
    # A TCP connection is accepted with the SYN-ACK, so only its SYNs are attempts.
    last_attempt = max((packet.time for packet in record.flow_packets.get(flow_id, [])
                        if packet.is_outgoing and packet.time < flow.end
                        and (flow.protocol != "tcp" or packet.flags & SYN)), default=flow.end)
    needs_daemon = flow.protocol == "icmp" or (flow.protocol == "udp" and flow.size == FRAGMENTED_SIZE)
    intervals = [*record.get_client_intervals("disruption", flow.client),
                 *((event.start, event.end) for event in record.get_events("stopped_agent")
                   if flow.client in event.clients and (needs_daemon or not event.has_fast_path))]
    # An inbound flood loses replies, so it explains a timeout only if a request reached the server.
    if record.has_reached_server(flow_id):
        intervals += find_flood_exemptions(record, flow)
    return get_duration_outside(flow.start, last_attempt, get_excluded_intervals(record, flow.client, *intervals))


def check_refusals(record, statistics):
    """P5: a new connection is established, or its socket reports the documented error."""
    for flow in (flow for flow in record.flows if not flow.is_established):
        if flow.outcome == "refused":
            statistics[f"refused_{flow.protocol}"] += 1
        elif flow.outcome == "timeout":
            if get_unanswered_duration(record, flow) > MAX_REPLY_LOSS:
                yield flow.start, f"neither a reply nor a refusal: {flow}"
        elif all(flow.end < start or end < flow.start
                 for start, end in record.get_client_intervals("disruption", flow.client, REVOCATION_MARGIN)):
            yield flow.start, f"an error that is not a refusal: {flow}"


def concerns_nodes(fault, *nodes):
    return any(node in str(fault.arguments) for node in nodes)


def can_delay_grants(fault):
    return (fault.method in ("drop_control_packets", "partition_from_controllers")
            or concerns_nodes(fault, "leader", *CONTROLLERS, *BORDERS))


def get_floor_deadline(record, client, disruption, protocol):
    """Returns when `client` must have its floor again: one quarantine after `disruption`, or after its address move.

    A fault of a controller or border can block the fence or restart those timers, until the client has a block again.
    A fault of a border also pauses that block's probation, which only UDP waits for.
    """
    def find_first_success(*protocols):
        return min((flow.start for flow in record.flows if flow.client == client and flow.protocol in protocols
                    and flow.is_established and flow.start > disruption.end + REVOCATION_MARGIN), default=math.inf)

    grant_time, probation_end = find_first_success("tcp", "udp", "icmp"), find_first_success("udp")

    def can_delay_floor(fault):
        return (fault.start <= grant_time and can_delay_grants(fault)
                or protocol == "udp" and fault.start <= probation_end and concerns_nodes(fault, *BORDERS))

    is_address_move = any(event.field == "address" and event.client == client
                          and disruption.start <= event.start <= disruption.end
                          for event in record.get_events("assignment"))
    delay = (MAX_ADDRESS_MOVE_DURATION if is_address_move else QUARANTINE) + REVOCATION_MARGIN
    deadline = disruption.end + delay
    for event in record.get_events("round"):
        if any(event.start <= fault.start <= min(event.end, deadline) and can_delay_floor(fault)
               for fault in record.get_events("fault")):
            deadline = max(deadline, event.end + delay)
    return deadline


def check_floors(record, statistics):
    """A VM below min_ports_per_vm is not refused, unless it has lost its blocks and they are not yet replaced."""
    for client, flows in group_by(record.flows, lambda flow: flow.client).items():
        if record.clients[client].is_below_floor:
            statistics["flows_below_floor"] += len(flows)
            exemptions = {protocol: [(event.start, get_floor_deadline(record, client, event, protocol))
                                     for event in record.get_events("disruption") if client in event.clients]
                          for protocol in {flow.protocol for flow in flows}}
            for flow in flows:
                if flow.outcome == "refused" and all(flow.end < start or end < flow.start
                                                     for start, end in exemptions[flow.protocol]):
                    yield flow.start, f"refused below the floor: {flow}"
