"""What the client and server applications do on a connection.

A step is a generator. It yields None to wait for an event on its socket, or a number of seconds to sleep.
"""

import dataclasses
import errno
import os
import random
import socket
import struct

TCP_REPAIR, TCP_FASTOPEN_NO_COOKIE = 19, 34
TCP_SYN_SENT, TCP_CLOSE = 2, 7
PAYLOAD = random.Random(1).randbytes(8000)
MESSAGE_SIZE = 100


@dataclasses.dataclass
class Outcome:
    """What one application observed. `status` is closed, reset, timeout, corrupt or forgotten."""
    status: str = "timeout"
    received_size: int = 0
    end_time: float = 0


class CorruptDataError(Exception):
    pass


class Connection:
    """One end of a TCP connection. Both ends send successive parts of PAYLOAD."""

    def __init__(self, tcp_socket):
        self.socket, self.sent_size, self.outcome = tcp_socket, 0, Outcome()
        tcp_socket.setblocking(False)
        # With keepalives, an idle endpoint finds out that its peer is gone.
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in ((socket.TCP_NODELAY, 1), (socket.TCP_KEEPIDLE, 1), (socket.TCP_KEEPINTVL, 1),
                              (socket.TCP_KEEPCNT, 5)):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, option, value)

    def get_state(self):
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0]

    def raise_pending_error(self):
        if error_number := self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(error_number, os.strerror(error_number))

    def connect(self, server_endpoint, has_fast_open):
        """Connects and sends the request."""
        if has_fast_open:
            self.socket.setsockopt(socket.IPPROTO_TCP, TCP_FASTOPEN_NO_COOKIE, 1)
            self.sent_size = self.socket.sendto(PAYLOAD[:MESSAGE_SIZE], socket.MSG_FASTOPEN, server_endpoint)
        else:
            assert (result := self.socket.connect_ex(server_endpoint)) == errno.EINPROGRESS, os.strerror(result)
        while self.get_state() == TCP_SYN_SENT:
            yield
        if not has_fast_open:
            self.send(MESSAGE_SIZE)

    def send(self, size):
        self.socket.sendall(PAYLOAD[self.sent_size:self.sent_size + size])
        self.sent_size += size

    def receive(self, size):
        """Reads `size` bytes, or fewer at the end of the stream."""
        while size > 0:
            try:
                data = self.socket.recv(size)
            except BlockingIOError:
                yield
                continue
            if not data:
                return
            if not PAYLOAD.startswith(data, self.outcome.received_size):
                raise CorruptDataError
            self.outcome.received_size += len(data)
            size -= len(data)

    def close_first(self):
        self.socket.shutdown(socket.SHUT_WR)
        yield from self.receive(len(PAYLOAD))
        yield from self.wait_until_closed()

    def close_second(self):
        yield from self.receive(len(PAYLOAD))
        yield from self.close_first()

    def wait_until_closed(self):
        while self.get_state() != TCP_CLOSE:
            yield
        self.raise_pending_error()

    def reset_on_close(self):
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))

    def forget_on_close(self):
        """Makes close() discard the connection without a packet, as a reboot does."""
        self.socket.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)


@dataclasses.dataclass(frozen=True)
class Dialog:
    """`handshake` is plain, fast_open, declined_fast_open or refused. The client's connections share one port."""
    handshake: str
    close: str
    bulk_size: int = 0
    connection_count: int = 1

    def __str__(self):
        return f"{self.handshake}/{self.close}/bulk_size={self.bulk_size}/connection_count={self.connection_count}"

    def configure_listener(self, listener):
        if self.handshake == "fast_open":
            listener.setsockopt(socket.IPPROTO_TCP, TCP_FASTOPEN_NO_COOKIE, 1)
            listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_FASTOPEN, 8)
        if self.handshake != "refused":
            listener.listen()

    def run_client(self, connection, server_endpoint):
        yield from connection.connect(server_endpoint, self.handshake.endswith("fast_open"))
        if self.close == "abandon":  # The response then finds a closed socket, which resets the server.
            return
        if self.close != "half_close":
            yield from connection.receive(MESSAGE_SIZE + self.bulk_size)
            connection.send(self.bulk_size)
        if self.close == "client_reset":
            connection.reset_on_close()
        elif self.close in ("server_first", "server_reset"):
            yield from connection.close_second()
        else:
            yield from connection.close_first()

    def run_server(self, connection):
        yield from connection.receive(len(PAYLOAD) if self.close == "half_close" else MESSAGE_SIZE)
        connection.send(MESSAGE_SIZE + self.bulk_size)
        yield from connection.receive(self.bulk_size)
        if self.close == "server_reset":
            yield 0.2
            connection.reset_on_close()
        elif self.close == "simultaneous":
            yield 0.02  # The client's FIN leaves when the response arrives, so the two cross.
            yield from connection.close_first()
        elif self.close == "server_first":
            yield from connection.close_first()
        else:
            yield from connection.close_second()


CLOSES = ["client_first", "server_first", "simultaneous", "half_close", "client_reset", "server_reset", "abandon"]
DIALOGS = [
    *(Dialog(handshake, close) for handshake in ["plain", "fast_open"] for close in CLOSES),
    Dialog("declined_fast_open", "server_first"),
    Dialog("refused", "client_first"),
    Dialog("plain", "client_first", bulk_size=4000),
    Dialog("fast_open", "half_close", bulk_size=4000),
    Dialog("plain", "server_first", connection_count=2),
    Dialog("plain", "client_reset", connection_count=2),
]
