"""Builds small synthetic records for test_checks."""

import math
import types

from audit.capture import ACK, SYN, Packet
from audit.payload import SERVER_ADDRESS, SERVER_PORT, Kind, Mode, Tag
from audit.record import Lease, Record
from audit.region import ADDRESSES, BORDERS, CONTROLLERS

SERVER = (SERVER_ADDRESS, SERVER_PORT)
PRIVATE_ADDRESS = "10.0.0.5"
PUBLIC_ADDRESS = ADDRESSES["shop"]
LEASE = Lease(1, PUBLIC_ADDRESS, 1024, 64, "host-1")


class RecordBuilder:
    """Two VMs with one private address on two hosts. At time 100 each has a UDP flow on private port 2000, bound to
    the public ports 1024 and 2048, and client 1 has a TCP flow on 2001, bound to 1025. Requests leave through
    border-0, and replies enter through border-1."""

    def __init__(self):
        self.record = Record([], [], {1: [], 2: []}, [], [], {border: [] for border in BORDERS})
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

    def add_divergence(self):
        for time in range(110, 115):
            self.add_leases(BORDERS[0], time, [], [LEASE]).add_leases(CONTROLLERS[1], time + 0.5)
        return self

    def add_delivery(self, client, port, time, protocol="udp", source=SERVER, **fields):
        self.record.client_packets[client].append(
            Packet(time, False, protocol, source, (PRIVATE_ADDRESS, port), **fields))
        return self

    def add_server_packet(self, time, is_outgoing, peer, protocol="udp", **fields):
        endpoints = (SERVER, peer) if is_outgoing else (peer, SERVER)
        packet = Packet(time, is_outgoing, protocol, *endpoints, **fields)
        self.record.server_packets.append(packet)
        self.record.border_packets[BORDERS[1 if is_outgoing else 0]].append(packet)
        return self

    def add_request(self, client, port, public, time, protocol="udp", **fields):
        self.record.client_packets[client].append(
            Packet(time, True, protocol, (PRIVATE_ADDRESS, port), SERVER, **fields))
        return self.add_server_packet(time + 0.001, False, public, protocol, **fields)

    def add_result(self, client, port, start, end, outcome, is_established=False, protocol="udp"):
        self.record.flows.append(types.SimpleNamespace(client=client, port=port, protocol=protocol, mode=Mode.LONG,
                                                       start=start, end=end, is_established=is_established,
                                                       outcome=outcome, size=32, stalls=[]))
        return self

    def add_flow_log_entry(self, client, port, public, protocol="udp"):
        self.record.flow_log.append(types.SimpleNamespace(
            event="created", protocol=protocol, vm=f"vm-{client}", public="{}:{}".format(*public),
            private=f"{PRIVATE_ADDRESS}:{port}"))
        return self

    def add_flow(self, client, port, public_port, start, protocol="udp", request_count=1, lost_indexes=(),
                 outcome="completed", address=PUBLIC_ADDRESS, logged_client=None):
        public = (address, public_port)
        if protocol == "tcp":
            self.add_request(client, port, public, start, protocol, flags=SYN, sequence=client * 10**6 - port)
            self.add_delivery(client, port, start, protocol, flags=SYN | ACK, acknowledgment=client * 10**6 - port + 1)
        for index in range(request_count):
            tag, time = Tag(client, port, index, Kind.REQUEST, Mode.LONG), start + index / 10
            self.add_request(client, port, public, time, protocol, tag=tag, sequence=client * 10**6 + 1)
            if index not in lost_indexes:
                self.add_server_packet(time + 0.001, True, public, protocol, tag=tag._replace(kind=Kind.REPLY))
                self.add_delivery(client, port, time + 0.002, protocol, tag=tag._replace(kind=Kind.REPLY))
        self.add_flow_log_entry(logged_client or client, port, public, protocol)
        return self.add_result(client, port, start, start + request_count / 10, outcome, True, protocol)

    def add_resumed_flow(self, start, request_count=1):
        """Client 1's TCP flow of time 100 sends again at 102. Another of its flows uses that tuple from `start`."""
        self.add_flow(1, 2002, 1025, start, "tcp", request_count)
        self.add_request(1, 2001, (PUBLIC_ADDRESS, 1025), 102, "tcp", tag=Tag(1, 2001, 1, Kind.REQUEST, Mode.LONG))
        self.record.server_packets.sort(key=lambda packet: packet.time)
        return self

    def add_lossy_flow(self, lost_count):
        return self.add_flow(1, 2002, 1026, 100, request_count=50, lost_indexes=range(5, 5 + lost_count))

    def add_unanswered_connection(self, request_count):
        """Adds a TCP flow that receives the SYN-ACK and nothing after it."""
        self.add_flow(2, 2002, 2049, 100, "tcp", request_count, range(request_count), "timeout")
        self.record.flows[-1].is_established = False
        return self

    def add_retransmissions(self, end=107, probe_replies=(0, 0), stalls=()):
        """Adds a TCP flow whose second request, at 100.1, is retransmitted with backoff and never answered.

        Its probes are answered between the two times of `probe_replies`.
        """
        self.add_flow(2, 2002, 2049, 100, "tcp", request_count=2, lost_indexes=[1])
        for time in (100.3, 100.7, 101.5, 103.1, 106.3):
            self.add_request(2, 2002, (PUBLIC_ADDRESS, 2049), time, "tcp", tag=Tag(2, 2002, 1, Kind.REQUEST, Mode.LONG),
                             sequence=2 * 10**6 + 1)
        for tenths in range(*(round(10 * time) for time in probe_replies)):
            self.add_delivery(2, 2002, tenths / 10, "tcp", flags=ACK, acknowledgment=2 * 10**6 + 1)
        self.record.flows[-1].end, self.record.flows[-1].stalls = end, stalls
        return self

    def add_segments(self, transmissions, sack_time=math.inf, answer_time=105.1):
        """Adds a TCP flow that times out at 105, although its probes are answered.

        It sends each (time, index) of `transmissions`, with 1,000 bytes. The segment 2 is in a SACK block from
        `sack_time` on, and the reply arrives at `answer_time`.
        """
        self.add_unanswered_connection(0).record.flows[-1].end = 105
        tag, sequence = Tag(2, 2002, 1, Kind.REQUEST, Mode.LONG), 2 * 10**6 + 1
        for time, index in transmissions:
            self.add_request(2, 2002, (PUBLIC_ADDRESS, 2049), time, "tcp", tag=tag, sequence=sequence + 1000 * index)
        for time in (tenths / 10 + 0.01 for tenths in range(1000, 1051)):
            self.add_delivery(2, 2002, time, "tcp", flags=ACK, acknowledgment=sequence,
                              sack_blocks=((sequence + 2000, sequence + 3000),) if time > sack_time else ())
        return self.add_delivery(2, 2002, answer_time, "tcp", tag=tag._replace(kind=Kind.REPLY))

    def add_undelivered_replies(self, times, arrival_time=None, segment_count=1):
        """Client 1's TCP flow gets pure ACKs throughout. It gets the reply of `times` only at `arrival_time`."""
        if arrival_time:
            self.add_delivery(1, 2001, arrival_time, "tcp", tag=build_tag(Kind.REPLY, port=2001))
        for index, time in enumerate(times):
            self.add_server_packet(time, True, (PUBLIC_ADDRESS, 1025), "tcp", tag=build_tag(Kind.REPLY, port=2001),
                                   sequence=1000 * (index % segment_count))
        for tenths in range(1001, 1100):
            self.add_delivery(1, 2001, tenths / 10, "tcp", flags=ACK, acknowledgment=10**6)
        next(flow for flow in self.record.flows if flow.port == 2001).end = 110
        return self

    def add_shifted_request(self, time):
        """Client 2 uses the tuple of client 1's TCP flow, and the NAT changes its timestamp."""
        tag = build_tag(Kind.REQUEST, 2, 2002)
        self.record.client_packets[2].append(
            Packet(time, True, "tcp", (PRIVATE_ADDRESS, 2002), SERVER, tag, timestamp_option=b"1111"))
        return self.add_server_packet(time + 0.001, False, (PUBLIC_ADDRESS, 1025), "tcp", tag=tag,
                                      timestamp_option=b"2222")

    def add_shifted_syn(self, client, port, time, public, arrival_time=None):
        """Adds a SYN with the sequence number 0x1234, which reaches the server from `public` as 0x51234."""
        self.record.client_packets[client].append(Packet(
            time, True, "tcp", (PRIVATE_ADDRESS, port), SERVER, flags=SYN, sequence=0x1234, timestamp_option=b"1111"))
        return self.add_server_packet(arrival_time or time + 0.001, False, public, "tcp", flags=SYN, sequence=0x51234,
                                      timestamp_option=b"2211")

    def add_late_syn_ack(self, timestamp_option):
        """Client 1's second socket gets the answer to a SYN with `timestamp_option` and its first socket's low bits."""
        public = (PUBLIC_ADDRESS, 1030)
        self.add_shifted_syn(1, 2002, 110, public).add_lost_syn(1, 2003, 111)
        self.add_server_packet(110.5, False, public, "tcp", flags=SYN, sequence=0x71234,
                               timestamp_option=timestamp_option)
        answer = dict(flags=SYN | ACK, sequence=5 * 10**8, acknowledgment=0x71235)
        return self.add_server_packet(111, True, public, "tcp", **answer).add_delivery(1, 2003, 111.1, "tcp", **answer)

    def add_flooded_syn_timeout(self, address=PUBLIC_ADDRESS, arrival_time=None):
        """Client 1 gets no answer during a flood, and the server sees its first SYN's low bits from `address`."""
        self.add_overload(is_starved=True).add_echo_flow()
        self.add_shifted_syn(1, 3000, 100, (address, 1030), arrival_time)
        return self.add_lost_syn(1, 3000, 104).add_result(1, 3000, 100, 105, "timeout", protocol="tcp")

    def add_reissue(self, owners):
        """A lease for `owners` replaces vm-2's, before the hold of that VM's flow has ended."""
        lease = Lease(2, PUBLIC_ADDRESS, 2048, 64, "host-2", owners="['vm-2']")
        self.add_leases(CONTROLLERS[0], 103.2, [lease])
        return self.add_leases(CONTROLLERS[0], 103.5, [lease._replace(id=3, owners=owners)], [lease])

    def add_stream(self, times=range(101, 110), mode=Mode.STREAM):
        for time in times:
            self.add_server_packet(time, True, (PUBLIC_ADDRESS, 1024), tag=Tag(1, 2000, time, Kind.LATE_REPLY, mode))
        return self

    def add_fault_free_stream(self):
        return self.add_stream().add_event("fault_free", start=90, end=120)

    def add_misdelivered_stream(self, times):
        """Client 2 takes the streamed tuple, and receives the packet that is sent at the last of `times`."""
        self.add_stream(times).add_flow(2, 2002, 1024, times[-1] - 0.5)
        return self.add_delivery(2, 2002, times[-1], tag=Tag(1, 2000, times[-1], Kind.LATE_REPLY, Mode.STREAM))

    def add_pause(self, start, end, client=1, has_fast_path=True):
        return self.add_event("stopped_agent", node=f"host-{client}", clients=[client], start=start, end=end,
                              has_fast_path=has_fast_path)

    def add_fault(self, method, *arguments, end=104):
        return self.add_event("fault", method=method, arguments=[*arguments, 4], start=100, end=end)

    def add_late_refusal(self, killed_node):
        """Client 1 is refused 8 s after its disruption, and 3 s after a round that killed `killed_node`."""
        self.add_event("disruption", clients=[1], start=98, end=99).add_event("round", start=100, end=104)
        return self.add_fault("kill_node", killed_node, "keep").add_result(1, 3000, 107, 107.1, "refused")

    def add_refusal_after_grant(self, killed_node, refused_protocol="udp", served_protocol="tcp"):
        """Client 1 opens a flow 2.5 s after its disruption. A round then kills `killed_node`, and it is refused."""
        self.add_event("disruption", clients=[1], start=110, end=111).add_event("round", start=114, end=116)
        self.add_event("fault", method="kill_node", arguments=[killed_node, "keep", 2], start=114, end=116)
        self.add_flow(1, 2002, 1026, 113.5, served_protocol)
        return self.add_result(1, 3000, 118, 118.1, "refused", protocol=refused_protocol)

    def add_paused_loss(self):
        return self.add_lossy_flow(21).add_pause(100.2, 104)

    def add_timeout(self):
        """Adds a flow of client 1 on private port 3000, none of whose five requests reaches the server."""
        for time in range(100, 105):
            self.add_lost_request(3000, time)
        return self.add_result(1, 3000, 100, 105, "timeout")

    def add_lost_request(self, port, time):
        self.record.client_packets[1].append(Packet(time, True, "udp", (PRIVATE_ADDRESS, port), SERVER))
        return self

    def add_lost_syn(self, client, port, time):
        self.record.client_packets[client].append(Packet(time, True, "tcp", (PRIVATE_ADDRESS, port), SERVER, flags=SYN))
        return self

    def add_overload(self, has_fast_path=False, protocol="udp", address=PUBLIC_ADDRESS, ports=(1024, 1087), end=103,
                     is_starved=False):
        return self.add_event("overloaded_agent", node="host-1", clients=[1], start=100.1, end=end,
                              has_fast_path=has_fast_path, targets=[(protocol, address, [ports])],
                              is_starved=is_starved)

    def add_echo_flow(self, start=101.5, lost_indexes=(), request_count=10):
        return self.add_flow(1, 2003, 1027, start, "icmp", request_count, lost_indexes)

    def add_sampled_flow(self, start):
        """Adds a UDP flow of 1 s that loses every second reply."""
        lost_indexes = range(1, 10, 2)
        for index in lost_indexes:
            self.add_server_packet(start + index / 10 + 0.001, True, (PUBLIC_ADDRESS, 1026),
                                   tag=Tag(1, 2002, index, Kind.REPLY, Mode.LONG))
        return self.add_flow(1, 2002, 1026, start, request_count=10, lost_indexes=lost_indexes)

    def add_forwarded_timeout(self):
        """As add_timeout, but one request reaches the server, from the public port 1030."""
        public = (PUBLIC_ADDRESS, 1030)
        self.add_timeout().add_request(1, 3000, public, 101, tag=build_tag(Kind.REQUEST, port=3000))
        return self.add_flow_log_entry(1, 3000, public)

    def add_lease_end(self, time):
        return self.add_leases(CONTROLLERS[0], time, [], [LEASE])

    def add_revoked_host(self):
        self.add_leases(CONTROLLERS[0], 103.2, [LEASE._replace(state="quarantined")], [LEASE])
        return self.add_event("disruption", clients=[1], start=100.1, end=101)

    def add_revocation(self, end_time):
        """LEASE carries a last packet at 103, and is then quarantined until `end_time`."""
        quarantined = LEASE._replace(state="quarantined")
        self.add_request(1, 2000, (PUBLIC_ADDRESS, 1024), 103, tag=build_tag(Kind.REQUEST))
        self.add_leases(CONTROLLERS[0], 103.2, [quarantined], [LEASE])
        return self.add_leases(CONTROLLERS[0], end_time, [], [quarantined])

    def add_address_move(self, use_time, end_time=107.1, fence_time=103.2):
        """LEASE carries a last packet at 103 and is fenced. Its block has the ID 0 until `end_time`, and a VM of blog
        uses another block of the address from `use_time` on."""
        quarantine = LEASE._replace(id=0, host=None, state="quarantined")
        self.add_event("client", client=3, vm="vm-3", gateway="blog", host="host-0", address=PUBLIC_ADDRESS,
                       is_below_floor=False, has_flow_log=True)
        self.record.client_packets[3] = []
        self.add_request(1, 2000, (PUBLIC_ADDRESS, 1024), 103, tag=build_tag(Kind.REQUEST))
        self.add_leases(CONTROLLERS[0], fence_time, [quarantine], [LEASE])
        return self.add_leases(CONTROLLERS[0], end_time, [], [quarantine]).add_flow(3, 2000, 8192, use_time)

    def add_fence(self, controllers=CONTROLLERS):
        """`controllers` show LEASE as quarantined from 104.1 until 107."""
        for node in controllers:
            self.add_leases(node, 104, [LEASE._replace(state="quarantined")], [LEASE]).add_leases(node, 107)
        return self

    def add_late_replies(self, arrival_time, *transmissions):
        """The server sends one tag at each (time, public port) of `transmissions`, and client 1 receives it once."""
        for time, port in transmissions:
            self.add_server_packet(time, True, (PUBLIC_ADDRESS, port), tag=build_tag(Kind.LATE_REPLY))
        return self.add_delivery(1, 2000, arrival_time, tag=build_tag(Kind.LATE_REPLY))

    def add_delayed_reply(self, delay):
        public = (PUBLIC_ADDRESS, 1024)
        self.add_request(1, 2000, public, 101, tag=build_tag(Kind.REQUEST))
        self.add_server_packet(101.1, True, public, tag=build_tag(Kind.REPLY))
        return self.add_delivery(1, 2000, 101.1 + delay, tag=build_tag(Kind.REPLY))

    def add_limited_flow(self, start):
        return self.add_event("port_limit", clients=[1], limit=1, start=101, end=110).add_flow(1, 2002, 1026, start)

    def add_lookup(self, tenant, *vm_names):
        leases = [dict(tenant=tenant, candidate_vms=[dict(name=name) for name in vm_names])]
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
