"""Checks of isolation (P1, P2) on the recorded packets and socket results.

A check yields (time, message) for each violation, and counts what it examined in `statistics`.
"""

import bisect
import itertools

from audit.capture import ACK, RST, SYN
from audit.lease_checks import MAX_CONVERGENCE_TIME, MAX_REPLICA_LAG, find_quarantine_times, find_revoked_endpoints
from audit.payload import CONTROL_CLIENT, Kind, Mode
from audit.record import Binding, get_duration_outside, group_by
from audit.region import ADDRESSES, IDLE_TIMEOUT, QUARANTINE, REUSE_DELAY

MAX_FLOW_BYTES = 1 << 13  # No endpoint sends more on one connection.
ROUTER_ADDRESS = "198.51.100.254"


def has_silent_interval(record, binding, packet, recipient):
    """Whether the tuple had no packet in either direction for more than IDLE_TIMEOUT + REUSE_DELAY before `packet`."""
    times = [other.time for other in record.tuple_replies[binding.get_tuple()]
             if binding.last_departure < other.time < packet.time
             and other.tag != packet.tag and other.tag.client != recipient]
    return any(end - start > IDLE_TIMEOUT + REUSE_DELAY
               for start, end in itertools.pairwise([binding.last_departure, *times, packet.time]))


def is_past_late_packet_limit(record, packet, recipient):
    """Whether the documented limit of P1 covers the delivery of another VM's `packet` to the client `recipient`.

    That requires silence, whatever the faults, on every tuple of its flow to which `packet` may have been sent.
    """
    bindings = record.flow_bindings.get(packet.tag.flow_id, [])
    candidates = [binding for binding in bindings
                  if any(other.tag == packet.tag for other in record.tuple_replies[binding.get_tuple()])] or bindings
    return (packet.protocol != "tcp" and bool(candidates)
            and all(has_silent_interval(record, binding, packet, recipient) for binding in candidates))


def is_from_own_connection(server_sequences, packet):
    """Whether `packet` continues a connection whose SYN-ACK, with one of the sorted `server_sequences`, the VM got."""
    index = bisect.bisect_right(server_sequences, packet.sequence)
    return bool(server_sequences) and (packet.sequence - server_sequences[index - 1]) % 2**32 <= MAX_FLOW_BYTES


def list_server_sequences(packets):
    return sorted(packet.sequence for packet in packets if not packet.is_outgoing and packet.flags & SYN)


def list_answer_sequences(record, client):
    """Returns the sequence numbers, which the NAT does not shift, of the server's SYN-ACKs to the SYNs of `client`."""
    expected_answers = {(syn.destination, syn.source, (syn.sequence + 1) % 2**32)
                        for syn in record.list_translated_syns(client, record.client_packets[client])}
    return {packet.sequence for packet in record.server_packets if packet.is_outgoing and packet.flags & SYN
            and (packet.source, packet.destination, packet.acknowledgment) in expected_answers}


def find_header_mismatch(first, packet, server_sequences, answer_sequences):
    """Returns why `packet` does not answer the flow that starts with the packet `first`, or None.

    A VM that reuses its own tuple may get a segment of its previous connection there.
    """
    if not first.is_outgoing or (first.protocol, first.destination, first.source) != (
            packet.protocol, packet.source, packet.destination):
        return "opened no flow for"
    if (packet.flags & ACK and (packet.acknowledgment - first.sequence) % 2**32 > MAX_FLOW_BYTES
            and not (packet.sequence in answer_sequences if packet.flags & SYN
                     else is_from_own_connection(server_sequences, packet))):
        return f"has the initial sequence {first.sequence}, and received"
    return "received the SYN" if packet.flags & (SYN | ACK | RST) == SYN else None


def check_delivery(record, statistics):
    """P1: each packet on a VM's interface answers a flow that this VM opened."""
    statistics["unsolicited_packets"] = sum(
        1 for packet in record.server_packets
        if packet.is_outgoing and packet.tag and packet.tag.kind == Kind.UNSOLICITED)
    server_sequences = {client: list_server_sequences(packets) for client, packets in record.client_packets.items()}
    answer_sequences = {client: list_answer_sequences(record, client) for client in record.client_packets}
    for (client, port), packets in record.flow_packets.items():
        for packet in (packet for packet in packets if not packet.is_outgoing):
            statistics["delivered_fragments" if port is None else "delivered_packets"] += 1
            if port is not None and (mismatch := find_header_mismatch(packets[0], packet, server_sequences[client],
                                                                      answer_sequences[client])):
                yield packet.time, f"client {client} {mismatch} {packet}"
            elif packet.tag and packet.tag.kind == Kind.UNSOLICITED:
                yield packet.time, f"client {client} received the unsolicited {packet}"
            elif packet.tag and packet.tag.client != client:
                if is_past_late_packet_limit(record, packet, client):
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
    """An address serves another gateway only after every flow and hold of the previous one has expired, or was fenced.

    check_block_reuse and check_lease_ends cover the fenced blocks.
    """
    quarantine_times = find_quarantine_times(record)

    def get_end_time(binding, move_time):
        expiry_time = binding.get_expiry_time()
        deadline = min(expiry_time + MAX_CONVERGENCE_TIME, move_time + MAX_REPLICA_LAG)
        is_fenced = any(binding.first_arrival < time < deadline for time in quarantine_times[binding.endpoint])
        return binding.last_departure if is_fenced else expiry_time

    for address, bindings in group_by(record.bindings, lambda binding: binding.endpoint[0]).items():
        gateway_bindings = {}
        for binding in bindings:
            gateway = record.clients[binding.flow_id[0]].gateway
            for previous in gateway_bindings.keys() - {gateway}:
                statistics["address_moves"] += 1
                end_time = max(get_end_time(earlier, binding.first_arrival)
                               for earlier in gateway_bindings.pop(previous))
                if (remaining := end_time - binding.first_arrival) > 0:
                    yield binding.first_arrival, f"{gateway} used {address} of {previous} {remaining:.3f}s early"
            gateway_bindings.setdefault(gateway, []).append(binding)


def check_tuple_reuse(record, statistics):
    """P2, S10: a tuple has one live flow, and passes to another VM only after the timeout and the hold.

    An ICMP flow ends with the revocation of its block, because the next holder verifies each reply (S11).
    """
    revoked_endpoints = find_revoked_endpoints(record)
    for bindings in group_by(record.bindings, Binding.get_tuple).values():
        for previous, current in zip(bindings, bindings[1:]):
            client = previous.flow_id[0]
            # A reboot ends the flows of its VMs, which may get their own blocks back at once.
            has_ended = client == current.flow_id[0] and any(
                client in event.clients and previous.last_departure < event.end and event.start < current.first_arrival
                for event in record.get_events("dead_node"))
            has_ended |= previous.protocol == "icmp" and previous.endpoint in revoked_endpoints and any(
                start < current.first_arrival and previous.last_departure < end + REUSE_DELAY
                for start, end in record.get_client_intervals("disruption", client))
            min_gap = 0 if previous.protocol == "tcp" or has_ended else IDLE_TIMEOUT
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
                    and get_duration_outside(earlier[0].time, end, record.get_client_stalls(binding.flow_id[0])) > 1):
                yield end, f"{binding} took a tuple that still received {earlier[0]}"


def check_dead_agents(record, statistics):
    """Nothing is forwarded for a host that has lost its memory."""
    for event in record.get_events("dead_node"):
        requests = {packet.tag for client in event.clients for packet in record.client_packets[client]
                    if packet.is_outgoing and packet.protocol != "tcp" and packet.tag and not packet.is_error
                    and event.start < packet.time < event.end}
        statistics["requests_to_dead_agents"] += len(requests)
        for packet in record.server_packets if requests else []:
            if packet.time < event.end and packet.tag in requests:
                yield packet.time, f"the dead {event.node} forwarded {packet}"
