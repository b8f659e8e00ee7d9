"""Usage: server SEED. A TCP, UDP and ICMP echo server that also sends late and unsolicited packets.

It ignores ICMP errors. SIGUSR1 ends the persistent streams that have started so far.
"""

import asyncio
import contextlib
import functools
import random
import signal
import socket
import struct
import sys

from audit.payload import (ECHO_REPLY_KIND, SECONDARY_PORTS, SERVER_ADDRESS, SERVER_PORT, TAG_FORMAT,
                           UNSOLICITED_ADDRESS, Kind, Mode, encode_payload, find_tag)
from audit.region import IDLE_TIMEOUT, REUSE_DELAY

SO_RCVBUFFORCE = 33
LISTENING_PORTS = [SERVER_PORT, *SECONDARY_PORTS]
# A persistent stream leaves a new holder time to use its tuple, but two lost packets make no gap of REUSE_DELAY.
STREAM_INTERVALS = {Mode.STREAM: 0.25, Mode.PERSISTENT: 0.6}
STREAM_PACKET_COUNT = 32


def insert_checksum(message, offset, pseudo_header=b""):
    """Returns `message`, of even length, with its internet checksum at `offset`."""
    checksum = -int.from_bytes(pseudo_header + message, "big") % 0xffff
    return message[:offset] + struct.pack("!H", checksum) + message[offset + 2:]


def build_echo_reply(identifier, payload):
    return insert_checksum(struct.pack("!BBHHH", 0, 0, 0, identifier, 0) + payload, 2)


def build_segment(source, destination, sequence, acknowledgment, flags, payload):
    segment = struct.pack("!HHIIBBHI", source[1], destination[1], sequence, acknowledgment % 2**32, 0x50, flags,
                          500, 0) + payload
    addresses = socket.inet_aton(source[0]) + socket.inet_aton(destination[0])
    return insert_checksum(segment, 16, addresses + struct.pack("!HH", socket.IPPROTO_TCP, len(segment)))


def open_socket(socket_type, protocol, endpoint):
    opened = socket.socket(socket.AF_INET, socket_type, protocol)
    opened.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    opened.bind(endpoint)
    return opened


def drain_socket(readable_socket, handle_packet):
    with contextlib.suppress(BlockingIOError):
        while True:
            handle_packet(*readable_socket.recvfrom(8192, socket.MSG_DONTWAIT))


def find_request(data):
    tag = find_tag(data)
    return tag if tag and tag.kind == Kind.REQUEST else None


async def serve_connection(reader, writer):
    pending = b""
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while chunk := await reader.read(65536):
            pending += chunk
            size = len(pending) - len(pending) % TAG_FORMAT.size
            writer.write(b"".join(TAG_FORMAT.pack(*fields[:4], Kind.REPLY, fields[5])
                                  for fields in TAG_FORMAT.iter_unpack(pending[:size])))
            pending = pending[size:]


def get_endpoints(port):
    """Returns the endpoint that the clients contact, then two that differ from it in only the address or the port."""
    return [(SERVER_ADDRESS, port), (UNSOLICITED_ADDRESS, port), (SERVER_ADDRESS, port + 1000)]


class Server:
    def __init__(self, seed):
        self.random = random.Random(seed)
        self.persistent_flow_ids = set()
        self.udp_sockets = {port: [open_socket(socket.SOCK_DGRAM, 0, endpoint) for endpoint in get_endpoints(port)]
                            for port in LISTENING_PORTS}
        endpoints = get_endpoints(SERVER_PORT)
        self.tcp_sockets = [open_socket(socket.SOCK_RAW, socket.IPPROTO_TCP, endpoint) for endpoint in endpoints]
        self.icmp_sockets = [open_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP, endpoint) for endpoint in endpoints[:2]]

    def send_late_reply(self, tag, send, size):
        """Sends `tag`, and schedules the next packet of a stream with the next sequence number."""
        send(0, encode_payload(tag, size))
        if tag.flow_id in self.persistent_flow_ids or (tag.mode == Mode.STREAM and tag.sequence < STREAM_PACKET_COUNT):
            asyncio.get_running_loop().call_later(STREAM_INTERVALS[tag.mode], self.send_late_reply,
                                                  tag._replace(sequence=tag.sequence + 1), send, size)

    def send_extra_packets(self, tag, send, endpoint_count, size):
        """`send(endpoint_index, payload)` sends one packet to the public endpoint of the flow of `tag`."""
        delay = STREAM_INTERVALS.get(tag.mode)
        if tag.mode == Mode.LATE:
            send(self.random.randrange(1, endpoint_count), encode_payload(tag._replace(kind=Kind.UNSOLICITED)))
            delay = self.random.uniform(0.1, IDLE_TIMEOUT + REUSE_DELAY - 0.1)
        elif tag.mode == Mode.PERSISTENT:
            self.persistent_flow_ids.add(tag.flow_id)
        elif delay is None:
            return
        asyncio.get_running_loop().call_later(delay, self.send_late_reply, tag._replace(kind=Kind.LATE_REPLY), send,
                                              size)

    def answer_datagram(self, data, send, endpoint_count, reply_kind):
        if tag := find_request(data):
            # A corrupt request is returned as it is, so that the client reports it.
            is_intact = data == encode_payload(tag, len(data))
            send(0, encode_payload(tag._replace(kind=reply_kind), len(data)) if is_intact else data)
            self.send_extra_packets(tag, send, endpoint_count, len(data))

    def handle_udp(self, sockets, data, peer):
        self.answer_datagram(data, lambda index, payload: sockets[index].sendto(payload, peer), 3, Kind.REPLY)

    def handle_icmp(self, data, peer):
        message_type, identifier = struct.unpack_from("!B3xH", data, 20)
        if message_type == 8:
            self.answer_datagram(data[28:], lambda index, payload: self.icmp_sockets[index].sendto(
                build_echo_reply(identifier, payload), peer), 2, ECHO_REPLY_KIND)

    def handle_tcp(self, data, peer):
        """Sends unsolicited SYNs, and late duplicates of the segment with which the kernel answers."""
        port, server_port, sequence, acknowledgment = struct.unpack_from("!HHII", data, 20)

        def send(index, payload):
            segment = build_segment(get_endpoints(server_port)[index], (peer[0], port), acknowledgment, sequence,
                                    0x02 if index else 0x18, payload)
            self.tcp_sockets[index].sendto(segment, peer)

        tag = find_request(data)
        if tag and data[20 + (data[32] >> 4) * 4:] == encode_payload(tag):
            self.send_extra_packets(tag, send, 3, len(encode_payload(tag)))

    async def run(self):
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGUSR1, self.persistent_flow_ids.clear)
        for sockets in self.udp_sockets.values():
            loop.add_reader(sockets[0], drain_socket, sockets[0], functools.partial(self.handle_udp, sockets))
        loop.add_reader(self.icmp_sockets[0], drain_socket, self.icmp_sockets[0], self.handle_icmp)
        loop.add_reader(self.tcp_sockets[0], drain_socket, self.tcp_sockets[0], self.handle_tcp)
        for port in SECONDARY_PORTS:
            await asyncio.start_server(serve_connection, SERVER_ADDRESS, port)
        await (await asyncio.start_server(serve_connection, SERVER_ADDRESS, SERVER_PORT, backlog=4096)).serve_forever()


if __name__ == "__main__":
    asyncio.run(Server(int(sys.argv[1])).run())
