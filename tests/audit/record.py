"""The record of one run: its files, and the indexes that several checks share. Times are Unix seconds."""

import collections
import dataclasses
import functools
import itertools
import json
import math
import threading
import types
import typing

from audit.capture import ACK, SYN, read_capture
from audit.payload import CONTROL_CLIENT, MIN_STALL, Kind
from audit.region import BORDERS, IDLE_TIMEOUT, REUSE_DELAY

MAX_ROUTER_STALL = 10


class Lease(typing.NamedTuple):
    id: int
    address: str
    first_port: int
    port_count: int
    host: str | None = None  # A border's table has no host names.
    state: str = "leased"
    owners: str = ""


class Snapshot(typing.NamedTuple):
    """One node's lease table, read between `start` and `end`."""

    start: float
    end: float
    leases: frozenset


@dataclasses.dataclass
class Binding:
    """One flow's use of one public endpoint.

    The NAT bound it no later than `first_arrival` and used it no earlier than `last_departure`, whatever the delays.
    """

    flow_id: tuple
    protocol: str
    endpoint: tuple
    destination: tuple
    first_departure: float  # From the VM.
    last_departure: float
    first_arrival: float  # At the server.

    def get_tuple(self):
        return self.protocol, self.endpoint, self.destination

    def get_end_time(self):
        """Returns the earliest time at which the flow can end."""
        return self.last_departure + (0 if self.protocol == "tcp" else IDLE_TIMEOUT)

    def get_expiry_time(self):
        """Returns the earliest time at which the flow's hold can end."""
        return self.get_end_time() + REUSE_DELAY


class EventLog:
    """Appends events to events.jsonl from any thread."""

    def __init__(self, output_directory):
        self.path = output_directory / "events.jsonl"
        self.lock = threading.Lock()

    def append(self, event_type, **fields):
        with self.lock, self.path.open("a") as file:
            print(json.dumps(dict(type=event_type, **fields)), file=file)


def is_syn(packet):
    return packet.flags & (SYN | ACK) == SYN


def get_shift_invariant(packet):
    """The NAT shifts only the upper halves of a sequence number and a timestamp."""
    return packet.sequence & 0xffff, packet.timestamp_option[2:]


def list_packet_identities(packet):
    """Returns the keys by which a request or SYN may be recognized after translation, the most exact first.

    A flow on a reused tuple may have shifted sequence numbers and timestamps, and then only its tags identify it.
    """
    if packet.is_error or packet.source[1] is None:
        return []
    if is_syn(packet):
        return [(packet.sequence, packet.timestamp_option)]
    return [(packet.tag, packet.timestamp_option), packet.tag] if packet.tag and packet.tag.kind == Kind.REQUEST else []


@dataclasses.dataclass
class Record:
    events: list
    flows: list  # The results that the clients' sockets reported.
    client_packets: dict  # By client index.
    server_packets: list
    flow_log: list
    border_packets: dict  # {border: the packets on the router's link to it}

    def get_events(self, event_type):
        return self.events_by_type[event_type]

    @functools.cached_property
    def events_by_type(self):
        return group_by(self.events, lambda event: event.type)

    @functools.cached_property
    def clients(self):
        return {event.client: event for event in self.get_events("client")}

    @functools.cached_property
    def flow_packets(self):
        """{flow ID: the packets on its VM's interface}."""
        packets_by_flow = collections.defaultdict(list)
        for client, packets in self.client_packets.items():
            for packet in packets:
                packets_by_flow[client, (packet.source if packet.is_outgoing else packet.destination)[1]].append(packet)
        return packets_by_flow

    @functools.cached_property
    def departures(self):
        """{a key of list_packet_identities(): (flow ID, the time of the first such packet from a VM)}."""
        departures = {}
        for flow_id, packets in self.flow_packets.items():
            for packet in packets:
                for identity in list_packet_identities(packet) if packet.is_outgoing else []:
                    departures.setdefault(identity, (flow_id, packet.time))
        return departures

    def find_departure(self, server_packet):
        """Returns (flow ID, time) of the VM's packet that the server received as `server_packet`, or None."""
        identities = [] if server_packet.is_outgoing else list_packet_identities(server_packet)
        return next(filter(None, map(self.departures.get, identities)), None)

    @functools.cached_property
    def bindings(self):
        """Every Binding, in the order of `first_arrival`.

        A reboot erases the host's flow table, so a flow that gets the same endpoint again has a new Binding.
        """
        bindings = {}
        for packet in self.server_packets:
            if departure := self.find_departure(packet):
                flow_id, time = departure
                reboot_count = sum(start < time for start, _ in self.get_client_intervals("dead_node", flow_id[0]))
                binding = bindings.setdefault((flow_id, packet.source, reboot_count), Binding(
                    flow_id, packet.protocol, packet.source, packet.destination, time, time, packet.time))
                binding.last_departure = max(binding.last_departure, time)
        return list(bindings.values())

    @functools.cached_property
    def flow_bindings(self):
        return group_by(self.bindings, lambda binding: binding.flow_id)

    @functools.cached_property
    def server_syns(self):
        """{(get_shift_invariant(), destination): the SYNs that reached the server}."""
        return group_by(filter(is_syn, (packet for packet in self.server_packets if not packet.is_outgoing)),
                        lambda packet: (get_shift_invariant(packet), packet.destination))

    def list_translated_syns(self, client, packets):
        """Returns the SYNs at the server that are translations, shifted or not, of a SYN of `client` in `packets`."""
        return [translated for syn in packets if syn.is_outgoing and is_syn(syn)
                for translated in self.server_syns[get_shift_invariant(syn), syn.destination]
                if syn.time <= translated.time
                and translated.source[0] in self.get_assignments(client, "address", syn.time, translated.time)]

    def has_reached_server(self, flow_id):
        """Also recognizes a shifted SYN, by a key that is too short to attribute a binding."""
        return bool(self.flow_bindings[flow_id]
                    or self.list_translated_syns(flow_id[0], self.flow_packets.get(flow_id, [])))

    @functools.cached_property
    def tuple_replies(self):
        """{Binding.get_tuple(): the tagged packets that the server sent to it}."""
        return group_by((packet for packet in self.server_packets
                         if packet.is_outgoing and packet.tag and not packet.is_error),
                        lambda packet: (packet.protocol, packet.destination, packet.source))

    @functools.cached_property
    def flow_replies(self):
        """{flow ID: each transmission of a reply by the server}."""
        return group_by((packet for packet in self.server_packets if packet.is_outgoing and not packet.is_error
                         and packet.tag and packet.tag.kind == Kind.REPLY), lambda packet: packet.tag.flow_id)

    @functools.cached_property
    def snapshots(self):
        """{node: [Snapshot]}, rebuilt from the recorded differences."""
        snapshots = collections.defaultdict(list)
        for event in self.get_events("leases"):
            leases = snapshots[event.node][-1].leases if snapshots[event.node] else frozenset()
            if event.added or event.removed:
                leases = leases - {Lease(*row) for row in event.removed} | {Lease(*row) for row in event.added}
            snapshots[event.node].append(Snapshot(event.start, event.end, leases))
        return snapshots

    @functools.cached_property
    def packet_borders(self):
        """{tag: the borders that exchanged a packet with that tag with the router}."""
        borders = collections.defaultdict(set)
        for border, packets in self.border_packets.items():
            for packet in packets:
                if packet.tag and not packet.is_error:
                    borders[packet.tag].add(border)
        return borders

    @functools.cached_property
    def control_flow_stalls(self):
        """The intervals in which the flows that bypass the NAT were delayed."""
        request_times, reply_times = {}, {}
        for packet in self.server_packets:
            if packet.tag and packet.tag.client == CONTROL_CLIENT and not packet.is_error:
                (reply_times if packet.is_outgoing else request_times).setdefault(packet.tag[:3], packet.time)
        intervals = list(itertools.pairwise(request_times.values()))
        intervals += [(time, reply_times.get(key, time)) for key, time in request_times.items()]
        return [(start, end) for start, end in intervals if end - start > MIN_STALL]

    @functools.cached_property
    def router_stalls(self):
        """The waits for the routing lock while a border had a fault, so that the router had a route to change.

        The last change follows the fault's end, and a wait is seen up to one poll late: MIN_STALL allows for both.
        """
        faults = [fault for fault in self.get_events("fault") if any(name in str(fault.arguments) for name in BORDERS)]
        return [(event.start, min(event.end, event.start + MAX_ROUTER_STALL)) for event in self.get_events("stall")
                if event.node == "router" and any(fault.start < event.end and event.start < fault.end + MIN_STALL
                                                  for fault in faults)]

    def get_stalls(self, nodes):
        """Returns the intervals in which the control flows were delayed, or one of `nodes` waited for a CPU."""
        return merge_intervals(self.control_flow_stalls + [
            (event.start, event.end) for event in self.get_events("stall") if event.node in nodes])

    def get_client_stalls(self, client):
        hosts = self.get_assignments(client, "host", -math.inf, math.inf)
        return merge_intervals(self.get_stalls({*BORDERS, *hosts}) + self.router_stalls)

    def get_client_intervals(self, event_type, client, margin=0):
        """Returns (start, end + `margin`) of each event of `event_type` that affects `client`."""
        return [(event.start, event.end + margin) for event in self.get_events(event_type) if client in event.clients]

    def get_handovers(self, host):
        return [fault for fault in self.get_events("fault")
                if fault.method == "hand_over_agent" and fault.arguments[0] == host]

    def get_flow_start(self, binding):
        """Returns the earliest time at which the NAT can have created `binding`, whose first packets may be lost."""
        return self.flow_packets[binding.flow_id][0].time

    def get_assignments(self, client, field, start, end):
        """Returns each `host` or `address` (public) that `client` may have had between `start` and `end`."""
        values = {getattr(self.clients[client], field)}
        for event in self.get_events("assignment"):
            if event.client == client and event.field == field and event.start <= end:
                values = {event.value} if event.end < start else values | {event.value}
        return values


def group_by(items, get_key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return groups


def merge_intervals(intervals):
    merged = []
    for start, end in sorted(map(tuple, intervals)):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def get_duration_outside(start, end, intervals):
    """Returns the seconds between `start` and `end` outside `intervals`, which must not overlap."""
    return max(0, end - start) - sum(max(0, min(end, interval_end) - max(start, interval_start))
                                     for interval_start, interval_end in intervals if interval_start < end)


def read_json_lines(paths):
    return [types.SimpleNamespace(**json.loads(line)) for path in paths for line in path.read_text().splitlines()]


def read_record(directory):
    events = read_json_lines([directory / "events.jsonl"])
    return Record(events=events,
                  flows=[flow for flow in read_json_lines(directory.glob("client-*.jsonl"))
                         if flow.client != CONTROL_CLIENT],
                  client_packets={int(path.stem.split("-")[1]): read_capture(path)
                                  for path in directory.glob("client-*.pcap")},
                  server_packets=read_capture(directory / "server.pcap"),
                  flow_log=read_json_lines(directory.glob("flow-log-*.jsonl")),
                  border_packets={event.node: read_capture(directory / "router.pcap", event.interface_index)
                                  for event in events if event.type == "uplink"})
