"""Each check accepts a correct record, and rejects it with one planted violation."""

import collections
import types

import pytest

from audit.capture import ACK, RST, SYN, Packet, parse_packet
from audit.payload import CONTROL_CLIENT, SERVER_ADDRESS, SERVER_PORT, Kind, Mode, Tag, encode_payload
from audit.record import Lease, Record, get_duration_outside, merge_intervals
from audit.region import ADDRESSES, BORDERS, CONTROLLERS
from audit.report import CHECKS, check_record

SERVER = (SERVER_ADDRESS, SERVER_PORT)
PRIVATE_ADDRESS = "10.0.0.5"
PUBLIC_ADDRESS = ADDRESSES["shop"]
LEASE = Lease(1, PUBLIC_ADDRESS, 1024, 64, "host-1")


class RecordBuilder:
    """Two VMs with one private address on two hosts. At time 100 each has a UDP flow on private port 2000, bound to
    the public ports 1024 and 2048, and client 1 has a TCP flow on 2001, bound to 1025."""

    def __init__(self):
        self.record = Record([], [], {1: [], 2: []}, [], [])
        for client in (1, 2):
            self.add_event("client", client=client, vm=f"vm-{client}", gateway="shop", host=f"host-{client}",
                           address=PUBLIC_ADDRESS, is_below_floor=client == 1, has_flow_log=True)
            self.add_flow(client, 2000, 1024 * client, 100)
        self.add_flow(1, 2001, 1025, 100, protocol="tcp")
        for time in (100, 103):
            for node in CONTROLLERS:
                self.add_leases(node, time, [LEASE])

    def add_event(self, event_type, **fields):
        self.record.events.append(types.SimpleNamespace(type=event_type, **fields))
        return self

    def add_leases(self, node, time, added=(), removed=()):
        return self.add_event("leases", node=node, start=time, end=time + 0.1, added=added, removed=removed)

    def add_repair(self, convergence_time, border_leases=(LEASE,)):
        for border in BORDERS:
            self.add_leases(border, 99 + convergence_time, border_leases)
        return self.add_event("repair", time=99).add_leases(CONTROLLERS[0], 120)

    def add_delivery(self, client, port, time, protocol="udp", source=SERVER, **fields):
        self.record.client_packets[client].append(
            Packet(time, False, protocol, source, (PRIVATE_ADDRESS, port), **fields))
        return self

    def add_server_packet(self, time, is_outgoing, peer, protocol="udp", **fields):
        endpoints = (SERVER, peer) if is_outgoing else (peer, SERVER)
        self.record.server_packets.append(Packet(time, is_outgoing, protocol, *endpoints, **fields))
        return self

    def add_request(self, client, port, public, time, protocol="udp", **fields):
        self.record.client_packets[client].append(
            Packet(time, True, protocol, (PRIVATE_ADDRESS, port), SERVER, **fields))
        return self.add_server_packet(time + 0.001, False, public, protocol, **fields)

    def add_result(self, client, port, start, end, outcome, is_established=False, protocol="udp"):
        self.record.flows.append(types.SimpleNamespace(client=client, port=port, protocol=protocol, mode=Mode.LONG,
                                                       start=start, end=end, is_established=is_established,
                                                       outcome=outcome))
        return self

    def add_flow(self, client, port, public_port, start, protocol="udp", request_count=1, lost_indexes=(),
                 outcome="completed", address=PUBLIC_ADDRESS, logged_vm=None):
        public = (address, public_port)
        if protocol == "tcp":
            self.add_request(client, port, public, start, protocol, flags=SYN, sequence=client * 10**6)
            self.add_delivery(client, port, start, protocol, flags=SYN | ACK, acknowledgment=client * 10**6 + 1)
        for index in range(request_count):
            tag, time = Tag(client, port, index, Kind.REQUEST, Mode.LONG), start + index / 10
            self.add_request(client, port, public, time, protocol, tag=tag)
            if index not in lost_indexes:
                self.add_delivery(client, port, time + 0.002, protocol, tag=tag._replace(kind=Kind.REPLY))
        self.record.flow_log.append(types.SimpleNamespace(
            event="created", protocol=protocol, vm=logged_vm or f"vm-{client}", public=f"{address}:{public_port}",
            private=f"{PRIVATE_ADDRESS}:{port}"))
        return self.add_result(client, port, start, start + request_count / 10, outcome, True, protocol)

    def add_lossy_flow(self, lost_count):
        return self.add_flow(1, 2002, 1026, 100, request_count=50, lost_indexes=range(5, 5 + lost_count))

    def add_unanswered_connection(self, request_count):
        """Adds a TCP flow that receives the SYN-ACK and nothing after it."""
        self.add_flow(2, 2002, 2049, 100, "tcp", request_count, range(request_count), "timeout")
        self.record.flows[-1].is_established = False
        return self

    def add_stream(self):
        for time in range(101, 110):
            self.add_server_packet(time, True, (PUBLIC_ADDRESS, 1024), tag=build_tag(Kind.LATE_REPLY, mode=Mode.STREAM))
        return self.add_event("fault_free", start=90, end=120)

    def add_pause(self, start, end, client=1, has_fast_path=True):
        return self.add_event("paused_agent", node=f"host-{client}", clients=[client], start=start, end=end,
                              has_fast_path=has_fast_path)

    def add_kill(self, node):
        return self.add_event("fault", method="kill_node", arguments=[node, "keep", 4], start=100, end=104)

    def add_lost_request(self, port, time):
        self.record.client_packets[1].append(Packet(time, True, "udp", (PRIVATE_ADDRESS, port), SERVER))
        return self

    def add_overload(self):
        return self.add_event("overloaded_agent", node="host-1", clients=[1], start=100, end=103)

    def add_delayed_reply(self, delay):
        public = (PUBLIC_ADDRESS, 1024)
        self.add_request(1, 2000, public, 101, tag=build_tag(Kind.REQUEST))
        self.add_server_packet(101.1, True, public, tag=build_tag(Kind.REPLY))
        return self.add_delivery(1, 2000, 101.1 + delay, tag=build_tag(Kind.REPLY))

    def add_limited_flow(self, start):
        return self.add_event("port_limit", clients=[1], limit=1, start=101, end=110).add_flow(1, 2002, 1026, start)

    def add_lookup(self, tenant, vm):
        leases = [dict(tenant=tenant, candidate_vms=[dict(name=vm)])]
        return self.add_event("lookup", client=1, response=dict(complete=True, leases=leases))

    def add_write(self, final_names):
        self.add_event("write", node=CONTROLLERS[0], name="marker", time=100)
        return self.add_event("final_read", node=CONTROLLERS[1], time=110, names=final_names)

    def build_record(self):
        for packets in (self.record.server_packets, *self.record.client_packets.values()):
            packets.sort(key=lambda packet: packet.time)
        return self.record


def build_tag(kind, client=1, port=2000, mode=Mode.SHORT):
    return Tag(client, port, 99, kind, mode)


# {name: (check, function that plants the violation)}
VIOLATIONS = {
    "reply_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2000, 103.9, tag=build_tag(Kind.LATE_REPLY))),
    "very_late_segment_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2001, 200, "tcp", tag=build_tag(Kind.LATE_REPLY, port=2001))),
    "fragment_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, None, 101, tag=build_tag(Kind.REPLY))),
    "error_at_another_vm": ("check_delivery", lambda builder: builder.add_delivery(
        2, 2000, 101, tag=build_tag(Kind.REQUEST), is_error=True)),
    "unsolicited_payload": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2000, 101, tag=build_tag(Kind.UNSOLICITED))),
    "other_remote_port": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2000, 101, source=(SERVER_ADDRESS, 1))),
    "unopened_port": ("check_delivery", lambda builder: builder.add_delivery(1, 3000, 101)),
    "very_late_reply_at_unopened_port": ("check_delivery", lambda builder: builder.add_delivery(
        2, 3000, 200, tag=build_tag(Kind.LATE_REPLY))),
    "reset_of_another_connection": ("check_delivery", lambda builder: builder.add_delivery(
        1, 2001, 101, "tcp", flags=RST | ACK, acknowledgment=5)),
    "inbound_syn": ("check_delivery", lambda builder: builder.add_delivery(1, 2001, 101, "tcp", flags=SYN)),
    "corrupt_payload": ("check_payloads", lambda builder: builder.add_result(1, 3000, 100, 101, "corrupt")),
    "private_source": ("check_sources", lambda builder: builder.add_server_packet(101, False, (PRIVATE_ADDRESS, 1))),
    "spoofed_source": ("check_sources", lambda builder: builder.add_server_packet(
        101, False, (PUBLIC_ADDRESS, 1030), tag=build_tag(Kind.SPOOFED))),
    "address_of_another_tenant": ("check_sources", lambda builder: builder.add_flow(
        1, 2002, 1024, 101, address=ADDRESSES["blog"])),
    "address_after_its_move": ("check_sources", lambda builder: builder.add_event(
        "assignment", client=1, field="address", value=ADDRESSES["blog"], start=98, end=99)),
    "address_of_two_gateways": ("check_address_moves", lambda builder: builder.add_event(
        "client", client=2, gateway="blog")),
    "tuple_of_a_live_flow": ("check_tuple_reuse", lambda builder: builder.add_flow(1, 2002, 1024, 101.9)),
    "held_udp_tuple": ("check_tuple_reuse", lambda builder: builder.add_flow(2, 2002, 1024, 103.9)),
    "held_tcp_tuple": ("check_tuple_reuse", lambda builder: builder.add_flow(2, 2002, 1025, 101.9, "tcp")),
    "hold_not_restarted": ("check_hold_restart", lambda builder: builder.add_stream().add_flow(2, 2002, 1024, 107.5)),
    "lost_replies": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21)),
    "loss_longer_than_stall": ("check_flow_survival", lambda builder: builder.add_lossy_flow(31).add_event(
        "stall", start=101, end=102)),
    "replies_never_resume": ("check_flow_survival", lambda builder: builder.add_lossy_flow(45)),
    "loss_during_fault_of_another_host": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_event(
        "disruption", clients=[2], start=100, end=110)),
    "no_reply_after_handshake": ("check_flow_survival", lambda builder: builder.add_unanswered_connection(30)),
    "reset_flow": ("check_flow_survival", lambda builder: builder.add_flow(1, 2002, 1026, 100, outcome="ECONNRESET")),
    "changed_endpoint": ("check_flow_survival", lambda builder: builder.add_request(
        1, 2000, (PUBLIC_ADDRESS, 1030), 100.1, tag=build_tag(Kind.REQUEST))),
    "silent_drop": ("check_refusals", lambda builder: builder.add_result(2, 3000, 100, 105, "timeout")),
    "wrong_error": ("check_refusals", lambda builder: builder.add_result(2, 3000, 100, 100.1, "ENETUNREACH")),
    "refusal_below_floor": ("check_floors", lambda builder: builder.add_result(1, 3000, 100, 100.1, "refused")),
    "dead_agent_forwards": ("check_dead_agents", lambda builder: builder.add_event(
        "dead_node", node="host-1", clients=[1], start=99, end=101)),
    "expired_reservation": ("check_paused_flow_creation", lambda builder: builder.add_pause(95.9, 101)),
    "paused_fast_path_drops": ("check_paused_forwarding", lambda builder: builder.add_lossy_flow(21).add_pause(
        100.2, 104)),
    "loss_during_pause_of_another_host": ("check_flow_survival", lambda builder: builder.add_lossy_flow(21).add_pause(
        100.2, 104, client=2)),
    "old_queued_reply": ("check_transit_time", lambda builder: builder.add_delayed_reply(4.1)),
    "reply_queued_during_pause": ("check_transit_time", lambda builder: builder.add_delayed_reply(4.1).add_pause(
        101.05, 105)),
    "silent_overloaded_agent": ("check_overloaded_agents", lambda builder: builder.add_overload()),
    "reset_during_overload": ("check_flow_survival", lambda builder: builder.add_overload().add_flow(
        1, 2002, 1026, 101, outcome="ECONNRESET")),
    "paused_fast_path_drops_without_leader": ("check_paused_forwarding", lambda builder: builder.add_lossy_flow(
        21).add_pause(100.2, 104).add_kill("leader")),
    "port_above_limit": ("check_port_limit", lambda builder: builder.add_limited_flow(103.9)),
    "slow_convergence": ("check_convergence", lambda builder: builder.add_repair(10.1)),
    "border_lacks_lease": ("check_convergence", lambda builder: builder.add_repair(2, [])),
    "border_keeps_lease": ("check_convergence", lambda builder: builder.add_repair(
        2, [LEASE, Lease(2, PUBLIC_ADDRESS, 2048, 64)])),
    "early_block_reuse": ("check_block_reuse", lambda builder: builder.add_flow(2, 2002, 1080, 103.9)),
    "lease_id_for_two_blocks": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        BORDERS[0], 104, [LEASE._replace(first_port=4096)])),
    "lease_id_for_two_hosts": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [LEASE._replace(host="host-2")], [LEASE])),
    "two_leases_for_one_block": ("check_lease_uniqueness", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [LEASE._replace(id=2)])),
    "freed_lease_returns": ("check_lease_history", lambda builder: builder.add_leases(
        CONTROLLERS[0], 104, [], [LEASE]).add_leases(CONTROLLERS[0], 105, [LEASE])),
    "border_exit": ("check_border_exits", lambda builder: builder.add_event(
        "fenced_border", node=BORDERS[0], time=101).add_event("round", start=100, end=102)),
    "lost_write": ("check_durability", lambda builder: builder.add_write([])),
    "lookup_names_another_vm": ("check_lookups", lambda builder: builder.add_lookup("shop", "vm-2")),
    "lookup_names_another_tenant": ("check_lookups", lambda builder: builder.add_lookup("blog", "vm-1")),
    "flow_log_names_another_vm": ("check_flow_log", lambda builder: builder.add_flow(
        1, 2002, 1026, 100, logged_vm="vm-2")),
}

# Behavior just inside each limit.
PERMITTED_CHANGES = {
    "none": lambda builder: builder,
    "reuse_after_hold": lambda builder: builder.add_flow(2, 2002, 1024, 104.1).add_delivery(
        2, 2002, 104.2, tag=build_tag(Kind.LATE_REPLY)),
    "reuse_after_stream": lambda builder: builder.add_stream().add_flow(2, 2002, 1024, 111.1),
    "short_loss": lambda builder: builder.add_lossy_flow(19),
    "short_loss_after_handshake": lambda builder: builder.add_unanswered_connection(19),
    "loss_during_own_fault": lambda builder: builder.add_lossy_flow(30).add_event(
        "disruption", clients=[1], start=101, end=102),
    "loss_during_stall": lambda builder: builder.add_lossy_flow(25).add_server_packet(
        101, False, SERVER, tag=build_tag(Kind.REQUEST, CONTROL_CLIENT)).add_server_packet(
        102, True, SERVER, tag=build_tag(Kind.REPLY, CONTROL_CLIENT)),
    "flow_on_reserved_port": lambda builder: builder.add_pause(96.1, 101),
    "loss_during_user_space_pause": lambda builder: builder.add_lossy_flow(30).add_pause(
        100.2, 104, has_fast_path=False),
    "queued_reply": lambda builder: builder.add_delayed_reply(3.9),
    "reply_read_before_pause": lambda builder: builder.add_delayed_reply(4.1).add_pause(101.15, 105),
    "loss_during_overload": lambda builder: builder.add_overload().add_lossy_flow(25).add_flow(
        1, 2003, 1027, 101.5, "icmp"),
    "paused_agent_keeps_dead_border": lambda builder: builder.add_lossy_flow(21).add_pause(100.2, 104).add_kill(
        BORDERS[0]),
    "port_bound_before_limit": lambda builder: builder.add_limited_flow(101.5).add_lost_request(2002, 100.5),
    "port_after_hold_at_limit": lambda builder: builder.add_limited_flow(104.1),
    "refusal_above_floor": lambda builder: builder.add_result(2, 3000, 100, 100.1, "refused"),
    "convergence": lambda builder: builder.add_repair(9.8),
    "write_and_lookup": lambda builder: builder.add_write(["marker"]).add_lookup("shop", "vm-1"),
}


@pytest.mark.parametrize("name", VIOLATIONS)
def test_planted_violation_is_rejected(name):
    check_name, plant_violation = VIOLATIONS[name]
    assert list(CHECKS[check_name](plant_violation(RecordBuilder()).build_record(), collections.Counter()))


@pytest.mark.parametrize("name", PERMITTED_CHANGES)
def test_permitted_behavior_is_accepted(name):
    assert check_record(PERMITTED_CHANGES[name](RecordBuilder()).build_record()).violations == {}


def test_every_check_has_a_planted_violation():
    assert {check_name for check_name, _ in VIOLATIONS.values()} == set(CHECKS)


def test_empty_record_fails():
    assert not check_record(Record([], [], {}, [], [])).is_success()


def test_overlapping_intervals_are_subtracted_once():
    assert get_duration_outside(10, 20, merge_intervals([(0, 11), (13, 16), (14, 15), (19, 30), (40, 50)])) == 5


def test_icmp_error_is_attributed_to_the_quoted_flow():
    tag = build_tag(Kind.REQUEST)
    quoted = bytes.fromhex("4500003c 00000000 40110000 0a000005 c6336401 07d01b58 00280000") + encode_payload(tag)
    error = bytes.fromhex("45000058 00000000 40010000 a9fe0101 0a000005 03030000 00000000") + quoted
    assert parse_packet(1, False, error) == Packet(1, False, "udp", SERVER, (PRIVATE_ADDRESS, 2000), tag, is_error=True)
