"""One run of a dialog with one fault through one NAT."""

import collections
import contextlib
import errno
import socket
import struct
import time

from tcp_dialogs import Connection, CorruptDataError
from tcp_paths import CLIENT_ADDRESS, SERVER_ADDRESS

LINK_DELAYS = {"inside": 0, "outside": 0.04}
TRIAL_TIMEOUT = 15
QUIET_PERIOD = 0.3

Segment = collections.namedtuple("Segment", "time link direction is_affected port sequence acknowledgment flags size")


class Trial:
    """The client and the server both use `port`, by which the links find the trial."""

    def __init__(self, loop, path, port, dialog, fault):
        self.loop, self.path, self.port, self.dialog, self.fault = loop, path, port, dialog, fault
        self.outcomes = {"client": [], "server": []}
        self.segments, self.packet_counts = [], collections.Counter()
        self.open_connections = {}
        self.start_time = self.last_delivery_time = time.monotonic()
        self.is_finished = False
        self.listen()
        self.connect()
        loop.call_later(QUIET_PERIOD, self.check_completion)

    def create_socket(self, namespace, address):
        namespace.move_current_thread()
        created = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        created.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        created.bind((address, self.port))
        return created

    def listen(self):
        self.listener = self.create_socket(self.path.server_namespace, SERVER_ADDRESS)
        self.dialog.configure_listener(self.listener)
        self.loop.watch_descriptor(self.listener.fileno(), self.accept)

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                connection = Connection(self.listener.accept()[0])
                self.start_application("server", connection, self.dialog.run_server(connection))

    def connect(self):
        connection = Connection(self.create_socket(self.path.client_namespace, CLIENT_ADDRESS))
        self.start_application("client", connection, self.dialog.run_client(connection, (SERVER_ADDRESS, self.port)))

    def start_application(self, side, connection, steps):
        is_sleeping = False

        def resume(has_slept=False):
            nonlocal is_sleeping
            if connection not in self.open_connections or is_sleeping != has_slept:
                return
            try:
                sleep_duration = next(steps)
                if is_sleeping := sleep_duration is not None:
                    self.loop.call_later(sleep_duration, resume, True)
                return
            except StopIteration:
                status = "closed"
            except CorruptDataError:
                status = "corrupt"
            except OSError as error:
                status = "timeout" if error.errno == errno.ETIMEDOUT else "reset"
            self.close_connection(connection, status)
            if side == "client" and len(self.outcomes[side]) < self.dialog.connection_count:
                self.connect()

        self.outcomes[side].append(connection.outcome)
        self.open_connections[connection] = side
        self.loop.watch_descriptor(connection.socket.fileno(), resume)
        resume()

    def close_connection(self, connection, status):
        connection.outcome.status, connection.outcome.end_time = status, time.monotonic() - self.start_time
        del self.open_connections[connection]
        connection.socket.close()

    def forget_connections(self, side, status="forgotten"):
        """Returns the number of connections that were open."""
        connections = [connection for connection, owner in self.open_connections.items() if owner == side]
        for connection in connections:
            connection.forget_on_close()
            self.close_connection(connection, status)
        return len(connections)

    def apply_endpoint_fault(self):
        if self.fault.action == "forget_server":
            self.accept()
            self.forget_connections("server")
            self.listener.close()  # This discards the incomplete handshakes.
            self.listen()
        elif self.fault.action in ("forget_client", "restart_client"):
            if self.forget_connections("client") and self.fault.action == "restart_client":
                self.connect()

    def relay_packet(self, link, direction, packet):
        fault, current_time = self.fault, time.monotonic()
        index = self.packet_counts[link, fault.direction] - fault.start_index
        is_affected = link == fault.link and fault.direction in (direction, "both") and 0 <= index < fault.count
        self.packet_counts[link, direction] += 1
        self.packet_counts[link, "both"] += 1
        *ports, sequence, acknowledgment, data_offset, flags = struct.unpack_from("!HHIIBB", packet, 20)
        self.segments.append(Segment(current_time - self.start_time, link, direction, is_affected,
                                     ports[direction == "inbound"], sequence, acknowledgment, flags,
                                     len(packet) - 20 - (data_offset >> 4) * 4))
        for extra_delay in fault.list_extra_delays() if is_affected else [0]:
            delay = LINK_DELAYS[link] + extra_delay
            self.last_delivery_time = max(self.last_delivery_time, current_time + delay)
            self.loop.write_later(delay, self.path.devices[link, direction][1], packet)
        if is_affected:
            self.apply_endpoint_fault()

    def check_completion(self):
        current_time = time.monotonic()
        is_active = self.open_connections or current_time < self.last_delivery_time + QUIET_PERIOD
        if is_active and current_time < self.start_time + TRIAL_TIMEOUT:
            self.loop.call_later(QUIET_PERIOD, self.check_completion)
            return
        for side in self.outcomes:
            self.forget_connections(side, "timeout")
        self.listener.close()
        self.is_finished = True

    def is_nat_transparent(self):
        """Returns whether the segments that left the NAT are those that entered it."""
        balance = collections.Counter()
        for segment in self.segments:
            key = segment.direction, segment.flags, segment.size
            if (segment.link == "inside") != (segment.direction == "outbound"):
                balance[key] -= 1
            else:
                balance[key] += len(self.fault.list_extra_delays()) if segment.is_affected else 1
        return not any(balance.values())

    def format_trace(self):
        """Lists the segments as they entered each link. * marks those that the fault affects."""
        return "\n".join(
            f"  {segment.time:6.3f} {'*' if segment.is_affected else ' '} {segment.link:7} {segment.direction:8} "
            f"{''.join(name for bit, name in enumerate('FSRPA') if segment.flags >> bit & 1):4} port={segment.port} "
            f"seq={segment.sequence} ack={segment.acknowledgment} size={segment.size}" for segment in self.segments)
