"""The payload of every audit packet: a repeated tag that names the flow that it belongs to."""

import enum
import struct
import typing

MAGIC = b"AUDIT1"
TAG_FORMAT = struct.Struct("!6sHHIBB")
SERVER_ADDRESS = "198.51.100.1"
SERVER_PORT = 7000
SECONDARY_PORTS = range(7100, 7164)  # Destinations with which a host often has no flow or hold.
UNSOLICITED_ADDRESS = "198.51.100.8"
REQUEST_INTERVAL = 0.1
FRAGMENTED_SIZE = 3200
MIN_STALL = 0.3  # A timer of REQUEST_INTERVAL that takes longer shows that its process did not run.
CONTROL_CLIENT = 0  # Runs on the router, so its flows bypass the NAT.


class Kind(enum.IntEnum):
    REQUEST = 0
    REPLY = 1
    LATE_REPLY = 2
    UNSOLICITED = 3
    SPOOFED = 4


ECHO_REPLY_KIND = Kind.REQUEST  # An echo reply returns the request's payload unchanged (RFC 792).


class Mode(enum.IntEnum):
    SHORT = 0  # One request and one reply.
    LONG = 1  # A request every REQUEST_INTERVAL seconds.
    LATE = 2  # As SHORT, plus one late reply and unsolicited packets to the flow's public endpoint.
    STREAM = 3  # As SHORT, plus late replies that continue past the flow's timeout and hold.
    PERSISTENT = 4  # As STREAM, but the late replies continue until the server receives SIGUSR1.


class Tag(typing.NamedTuple):
    client: int
    port: int  # The private port or echo ID. A client uses each for one flow only.
    sequence: int
    kind: int
    mode: int

    @property
    def flow_id(self):
        return self.client, self.port


def encode_payload(tag, size=2 * TAG_FORMAT.size):
    return TAG_FORMAT.pack(MAGIC, *tag) * (size // TAG_FORMAT.size)


def find_tag(data):
    """Returns the first complete tag in `data`, which may be a packet or a fragment, or None."""
    offset = data.find(MAGIC)
    if offset < 0 or offset + TAG_FORMAT.size > len(data):
        return None
    return Tag(*TAG_FORMAT.unpack_from(data, offset)[1:])
