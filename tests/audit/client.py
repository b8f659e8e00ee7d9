"""Usage: client INDEX BASE_RATE BURST_RATE SEED. Opens flows until standard input closes.

Prints one JSON line for each flow. All clients use the same sequence of private ports.
Each input line is a JSON object with the arguments of Client.open_datagram_flows.
"""

import asyncio
import contextlib
import errno
import json
import random
import socket
import sys
import time

from audit.payload import (ECHO_REPLY_KIND, FRAGMENTED_SIZE, MIN_STALL, REQUEST_INTERVAL, SECONDARY_PORTS,
                           SERVER_ADDRESS, SERVER_PORT, Kind, Mode, Tag, encode_payload, find_tag)

SOCKET_TYPES = {"tcp": (socket.SOCK_STREAM, 0), "udp": (socket.SOCK_DGRAM, 0),
                "icmp": (socket.SOCK_DGRAM, socket.IPPROTO_ICMP)}
REFUSAL_ERRORS = {"tcp": errno.ECONNREFUSED, "udp": errno.ECONNREFUSED, "icmp": errno.EHOSTUNREACH}
ATTEMPT_COUNT = 5  # One second each. Counting attempts keeps a stall of this process from causing a timeout.
LONG_FLOW_REQUEST_COUNT = 120
SECONDARY_FLOW_RATE = 15  # New flows per second to SECONDARY_PORTS.
TCP_REPAIR = 19
MAX_BACKLOG = 0.2  # Seconds of missed flows that a delayed client still opens.


class CorruptPayloadError(Exception):
    pass


class Connection:
    reply_kind = Kind.REPLY

    def __init__(self, protocol, tag, size, server_port):
        self.protocol, self.tag, self.size, self.server_port = protocol, tag, size, server_port
        self.socket = socket.socket(socket.AF_INET, *SOCKET_TYPES[protocol])
        self.socket.setblocking(False)
        self.socket.bind(("0.0.0.0", tag.port))
        self.reply_time, self.stalls = time.time(), []

    async def send_probes(self):
        """Solicits an ACK every REQUEST_INTERVAL without a reply, however far TCP has backed off."""
        while self.protocol == "tcp":
            start = time.time()
            await asyncio.sleep(REQUEST_INTERVAL)
            if time.time() - start > MIN_STALL:
                self.stalls.append((start + REQUEST_INTERVAL, time.time()))
            if self.reply_time < start:
                # Clearing this option makes Linux send a window probe on an established connection.
                self.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 0)

    def send_request(self, header=b""):
        self.tag = self.tag._replace(sequence=self.tag.sequence + 1)
        with contextlib.suppress(BlockingIOError):
            self.socket.send(header + encode_payload(self.tag, self.size))

    async def receive_reply(self):
        loop = asyncio.get_running_loop()
        if self.protocol == "tcp":
            data = b""
            while len(data) < self.size:
                chunk = await loop.sock_recv(self.socket, self.size - len(data))
                if not chunk:
                    raise OSError(errno.ECONNRESET, "end of stream before the reply")
                data += chunk
        else:
            data = await loop.sock_recv(self.socket, 65536)
        self.reply_time = time.time()
        self.verify_payload(data)

    def verify_payload(self, data):
        tag = find_tag(data)
        is_own_reply = tag and tag.kind == self.reply_kind and tag.flow_id == self.tag.flow_id
        if not tag or data != encode_payload(tag, self.size if is_own_reply else len(data)):
            raise CorruptPayloadError

    async def exchange_first_request(self):
        await asyncio.get_running_loop().sock_connect(self.socket, (SERVER_ADDRESS, self.server_port))
        self.send_request()
        await self.receive_reply()

    async def establish(self):
        """Returns whether a reply arrived. Raises OSError for a refusal."""
        with start_task(self.exchange_first_request()) as exchange:
            for attempt in range(ATTEMPT_COUNT):
                if attempt and self.protocol != "tcp":
                    self.send_request()
                if (await asyncio.wait([exchange], timeout=1))[0]:
                    exchange.result()
                    return True
        return False

    async def receive_replies(self):
        while True:
            await self.receive_reply()

    async def send_periodic_requests(self, stop_event):
        with start_task(self.receive_replies()) as receiver:
            while self.tag.sequence < LONG_FLOW_REQUEST_COUNT and not stop_event.is_set():
                self.send_request()
                await asyncio.sleep(REQUEST_INTERVAL)
                if receiver.done():
                    receiver.result()


class EchoConnection(Connection):
    """A ping socket, whose datagrams include the ICMP header."""

    reply_kind = ECHO_REPLY_KIND

    async def exchange_first_request(self):
        self.socket.connect((SERVER_ADDRESS, 0))
        self.send_request()
        await self.receive_reply()

    def send_request(self):
        super().send_request(b"\x08" + bytes(7))

    def verify_payload(self, data):
        super().verify_payload(data[8:])


@contextlib.contextmanager
def start_task(coroutine):
    task = asyncio.create_task(coroutine)
    try:
        yield task
    finally:
        task.cancel()


async def wait_for_next_flow(previous_time, rate):
    """Returns the scheduled time of the flow after the one at `previous_time`, once it is due."""
    now = time.time()
    next_time = max(previous_time, now - MAX_BACKLOG) + 1 / rate
    if next_time > now:
        await asyncio.sleep(next_time - now)
    return next_time


class Client:
    def __init__(self, index, seed):
        self.index = index
        self.random = random.Random(f"{seed}/{index}")
        self.ports = iter(range(2000, 65536))
        self.stop_event = asyncio.Event()
        self.tasks = asyncio.TaskGroup()

    async def run_flow(self, protocol, mode, size=32, server_port=SERVER_PORT):
        connection = (EchoConnection if protocol == "icmp" else Connection)(
            protocol, Tag(self.index, next(self.ports), 0, Kind.REQUEST, mode), size, server_port)
        start, is_established = time.time(), False
        try:
            with start_task(connection.send_probes()):
                is_established = await connection.establish()
                if is_established and mode == Mode.LONG:
                    await connection.send_periodic_requests(self.stop_event)
            outcome = "completed" if is_established else "timeout"
        except CorruptPayloadError:
            outcome = "corrupt"
        except OSError as error:
            is_refusal = not is_established and error.errno == REFUSAL_ERRORS[protocol]
            outcome = "refused" if is_refusal else errno.errorcode[error.errno]
        print(json.dumps(dict(client=self.index, port=connection.tag.port, protocol=protocol, mode=mode, start=start,
                              end=time.time(), is_established=is_established, outcome=outcome, size=size,
                              stalls=connection.stalls)))
        await asyncio.sleep(0.01)  # A cancelled task must unregister the descriptor before it is reused.
        await asyncio.sleep(0)
        connection.socket.close()

    async def open_long_flows(self):
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as spoofed_socket:
            spoofed_socket.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
            spoofed_socket.bind(("10.0.0.99", 1999))
            while not self.stop_event.is_set():
                for protocol in SOCKET_TYPES:
                    self.tasks.create_task(self.run_flow(protocol, Mode.LONG))
                with contextlib.suppress(OSError):  # A migrating VM has no route.
                    spoofed_socket.sendto(encode_payload(Tag(self.index, 1999, 0, Kind.SPOOFED, Mode.SHORT)),
                                          socket.MSG_DONTWAIT, (SERVER_ADDRESS, SERVER_PORT))
                await asyncio.sleep(2)

    def draw_mode(self):
        return self.random.choices([Mode.SHORT, Mode.LATE, Mode.STREAM], [49, 50, 1])[0]

    def draw_size(self):
        return FRAGMENTED_SIZE if self.random.random() < 0.05 else 32

    async def open_secondary_flows(self):
        while not self.stop_event.is_set():
            server_port = SECONDARY_PORTS[int(len(SECONDARY_PORTS) * self.random.random() ** 2)]
            protocol = self.random.choice(["udp", "tcp"])
            self.tasks.create_task(self.run_flow(protocol, self.draw_mode(), server_port=server_port))
            await asyncio.sleep(1 / SECONDARY_FLOW_RATE)

    async def open_short_flows(self, base_rate, burst_rate):
        next_time = time.time()
        while base_rate and not self.stop_event.is_set():
            # Clients take turns to burst, so that demand and blocks move between hosts.
            rate = burst_rate if int(time.time() / 5) % 3 == self.index % 3 else base_rate
            next_time = await wait_for_next_flow(next_time, rate)
            protocol, = self.random.choices(["udp", "tcp", "icmp"], [2, 1, 1])
            self.tasks.create_task(self.run_flow(protocol, self.draw_mode(), self.draw_size()))

    async def open_datagram_flows(self, rate, duration, stream_share):
        """Opens `rate` UDP and `rate` ICMP flows a second, `stream_share` of them with Mode.PERSISTENT."""
        next_time = time.time()
        deadline = next_time + duration
        while next_time < deadline:
            next_time = await wait_for_next_flow(next_time, rate)
            mode = Mode.PERSISTENT if self.random.random() < stream_share else Mode.SHORT
            for protocol in ("udp", "icmp"):
                self.tasks.create_task(self.run_flow(protocol, mode, self.draw_size()))

    async def read_requests(self):
        while line := await asyncio.to_thread(sys.stdin.readline):
            self.tasks.create_task(self.open_datagram_flows(**json.loads(line)))
        self.stop_event.set()

    async def run(self, base_rate, burst_rate):
        async with self.tasks:
            self.tasks.create_task(self.read_requests())
            self.tasks.create_task(self.open_long_flows())
            if base_rate:
                self.tasks.create_task(self.open_secondary_flows())
            await self.open_short_flows(base_rate, burst_rate)


if __name__ == "__main__":
    client_index, base_flow_rate, burst_flow_rate, random_seed = map(int, sys.argv[1:])
    asyncio.run(Client(client_index, random_seed).run(base_flow_rate, burst_flow_rate))
