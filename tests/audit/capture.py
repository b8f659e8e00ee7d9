"""Parses the pcap files that tcpdump writes with the link type LINUX_SLL2."""

import socket
import struct
import typing

from audit.payload import ECHO_REPLY_KIND, SERVER_ADDRESS, Kind, Tag, find_tag

PROTOCOL_NAMES = {1: "icmp", 6: "tcp", 17: "udp"}
SYN, RST, ACK = 0x02, 0x04, 0x10


class Packet(typing.NamedTuple):
    """An IPv4 packet. An ICMP error has the protocol and the reversed endpoints of the packet that it quotes."""

    time: float
    is_outgoing: bool
    protocol: str
    source: tuple  # (address, port). The port is None in a fragment after the first, and 0 at an echo server.
    destination: tuple
    tag: Tag | None = None
    flags: int = 0
    sequence: int = 0
    acknowledgment: int = 0
    timestamp_option: bytes = b""  # Distinguishes TCP retransmissions, and flows with equal sequence numbers.
    is_error: bool = False
    sack_blocks: tuple = ()  # Of (first sequence number, end).


def parse_sack_blocks(options):
    """Linux puts the SACK option last, after two NOPs, and the timestamps with theirs into the first 12 bytes."""
    options = options[12:] if options.startswith(b"\x01\x01\x08") else options
    return tuple(struct.iter_unpack("!II", options[4:])) if options.startswith(b"\x01\x01\x05") else ()


def parse_packet(timestamp, is_outgoing, data):
    protocol = PROTOCOL_NAMES.get(data[9], str(data[9]))
    body = data[(data[0] & 15) * 4:]
    source_port = destination_port = None
    flags = sequence = acknowledgment = 0
    options = b""
    if int.from_bytes(data[6:8], "big") & 0x1fff:
        pass
    elif protocol == "icmp" and body[0] in (0, 8):
        identifier = int.from_bytes(body[4:6], "big")
        source_port, destination_port = (identifier, 0) if body[0] == 8 else (0, identifier)
    elif protocol == "icmp":
        quoted = parse_packet(timestamp, is_outgoing, body[8:])
        return quoted._replace(source=quoted.destination, destination=quoted.source, flags=0, is_error=True)
    elif protocol == "tcp" and len(body) >= 14:
        source_port, destination_port, sequence, acknowledgment, flags = struct.unpack_from("!HHIIxB", body)
        options = body[20:(body[12] >> 4) * 4]
    else:
        source_port, destination_port = struct.unpack_from("!HH", body)
    source_address, tag = socket.inet_ntoa(data[12:16]), find_tag(body)
    # A fragment after the first has no ICMP type, so the source address identifies an echo reply.
    if protocol == "icmp" and source_address == SERVER_ADDRESS and tag and tag.kind == ECHO_REPLY_KIND:
        tag = tag._replace(kind=Kind.REPLY)
    return Packet(timestamp, is_outgoing, protocol, (source_address, source_port),
                  (socket.inet_ntoa(data[16:20]), destination_port), tag, flags, sequence, acknowledgment,
                  options.partition(b"\x08\x0a")[2][:4], sack_blocks=parse_sack_blocks(options))


def read_capture(path, interface_index=None):
    """Returns the packets of all interfaces, or only of `interface_index`, in the order of their times."""
    data = path.read_bytes()
    assert struct.unpack_from("=I16xI", data) == (0xa1b2c3d4, 276), f"{path}: expected a LINUX_SLL2 pcap file"
    packets, offset = [], 24
    while offset < len(data):
        seconds, microseconds, length = struct.unpack_from("=III", data, offset)
        frame = data[offset + 16:offset + 16 + length]
        if interface_index in (None, int.from_bytes(frame[4:8], "big")):
            packets.append(parse_packet(seconds + microseconds / 1e6, frame[10] == socket.PACKET_OUTGOING, frame[20:]))
        offset += 16 + length
    return sorted(packets, key=lambda packet: packet.time)
