"""UDP flows whose packets the test controls."""

import contextlib
import select
import socket
import struct
import threading
import time

from socket_load import Load
from tcp_pairs import SERVER_ADDRESS

SO_RCVBUFFORCE = 33


def open_udp_socket(cluster, namespace, address="0.0.0.0", port=0):
    """Returns a socket whose buffer holds everything that a test sends before it reads."""
    opened = cluster.create_socket(namespace, socket.SOCK_DGRAM)
    opened.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    opened.bind((address, port))
    return opened


def receive_until_idle(receiver, idle_duration=1):
    """Yields (payload, sender) until nothing has arrived for `idle_duration`."""
    poller = select.poll()
    poller.register(receiver, select.POLLIN)
    while poller.poll(1000 * idle_duration):
        yield receiver.recvfrom(65536)


def send_from_ports(cluster, vm_name, ports, destination, payload=b"request"):
    """Sends one datagram from each of `ports`, on which the VM has no socket, at about 10,000 a second."""
    with cluster.create_socket(vm_name, socket.SOCK_RAW, socket.IPPROTO_UDP) as sender:
        for index, port in enumerate(ports):
            sender.sendto(struct.pack("!HHHH", port, destination[1], 8 + len(payload), 0) + payload, destination)
            if index % 50 == 49:
                time.sleep(0.005)


@contextlib.contextmanager
def repeat_in_background(function, interval):
    def repeat():
        while not stop_event.wait(interval):
            function()

    stop_event = threading.Event()
    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
        assert thread.is_alive(), f"{function} raised an exception"
    finally:
        stop_event.set()
        thread.join()


class DatagramFlow:
    """An established flow that counts its datagrams in both directions."""

    def __init__(self, cluster, vm_name, private_address="0.0.0.0"):
        self.server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
        self.client = open_udp_socket(cluster, vm_name, private_address)
        self.client.sendto(b"", self.server.getsockname())
        self.public_endpoint = self.server.recvfrom(1)[1]
        self.sent_count = 0

    def send_both_ways(self, payload=b"data"):
        self.server.sendto(payload, self.public_endpoint)
        self.client.sendto(payload, self.server.getsockname())
        self.sent_count += 1

    def assert_no_loss(self):
        """Receives the datagrams that were sent since the last call."""
        expected_count, self.sent_count = self.sent_count, 0
        assert expected_count > 0
        for receiver, sender in (self.client, self.server.getsockname()), (self.server, self.public_endpoint):
            for index in range(expected_count):
                try:
                    assert receiver.recvfrom(2000)[1] == sender
                except TimeoutError:
                    raise AssertionError(f"{index} of {expected_count} datagrams from {sender} arrived") from None

    def assert_connected(self):
        """Ignores earlier losses. The server sends first, so the flow cannot be opened anew."""
        self.server.sendto(b"check", self.public_endpoint)
        while self.client.recv(2000) != b"check":
            pass
        self.client.sendto(b"check", self.server.getsockname())
        while (received := self.server.recvfrom(2000))[0] != b"check":
            assert received[1] == self.public_endpoint
        assert received[1] == self.public_endpoint
        self.sent_count = 0


@contextlib.contextmanager
def expect_no_loss(cluster, vm_names, datagram_flows, rate=200):
    """Keeps `datagram_flows` busy and opens `rate` TCP and UDP flows a second in each VM. No packet may be lost."""
    def count_syn_retransmissions():
        return {name: cluster.get_kernel_counter(name, "TcpExtTCPSynRetrans") for name in vm_names}

    initial_counts = count_syn_retransmissions()
    loads = {(name, protocol): Load(cluster, name, protocol, rate) for name in vm_names for protocol in ("tcp", "udp")}
    with repeat_in_background(lambda: [flow.send_both_ways() for flow in datagram_flows], 0.002):
        time.sleep(0.2)  # The loads start, however short the caller's step is.
        yield
    outcomes = {key: load.finish() for key, load in loads.items()}
    assert {key: counts for key, counts in outcomes.items() if list(counts) != ["completed"]} == {}
    for flow in datagram_flows:
        flow.assert_no_loss()
    assert count_syn_retransmissions() == initial_counts
