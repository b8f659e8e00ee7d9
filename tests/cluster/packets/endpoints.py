"""Sockets in the VMs and on the internet of region.yaml."""

import contextlib
import itertools
import pathlib
import socket
import subprocess

from raw_socket import RAW_PORTS, RawSocket

REGION_PATH = pathlib.Path(__file__).with_name("region.yaml")
SERVER_ADDRESS = "198.51.100.1"
PUBLIC_ADDRESS = "203.0.113.1"
PRIVATE_ADDRESS = "10.0.0.5"

# No server port is used twice, so the flows and holds of one test do not affect the next.
server_ports = itertools.count(10000)
raw_ports = iter(RAW_PORTS)


class Endpoints(contextlib.ExitStack):
    """Creates sockets and processes, and closes them on exit."""

    def __init__(self, cluster):
        super().__init__()
        self.cluster = cluster

    def create_sockets(self, namespace, count, socket_type=socket.SOCK_STREAM):
        sockets = self.cluster.call_in(namespace, lambda: [socket.socket(type=socket_type) for _ in range(count)])
        for created in sockets:
            self.enter_context(created).settimeout(15)
        return sockets

    def create_socket(self, namespace, socket_type=socket.SOCK_STREAM):
        return self.create_sockets(namespace, 1, socket_type)[0]

    def create_server(self, socket_type=socket.SOCK_STREAM):
        server = self.create_socket("internet", socket_type)
        server.bind((SERVER_ADDRESS, next(server_ports)))
        if socket_type == socket.SOCK_STREAM:
            server.listen(4096)
        else:
            server.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
        return server

    def create_raw_socket(self, namespace):
        return self.enter_context(contextlib.closing(RawSocket(self.cluster, namespace)))

    def connect(self, client, server):
        """Connects two TCP sockets, and returns the accepted socket."""
        client.connect(server.getsockname())
        accepted = self.enter_context(server.accept()[0])
        accepted.settimeout(15)
        return accepted

    def open_connection(self, vm_name):
        client = self.create_socket(vm_name)
        return client, self.connect(client, self.create_server())

    def start_process(self, namespace, *command):
        process = self.enter_context(self.cluster.spawn_in(namespace, *command, stdout=subprocess.PIPE))
        self.callback(process.terminate)
        return process

    def start_server(self, port, *command):
        self.start_process("internet", *command)
        self.cluster.wait_for_listener("internet", port)


def exchange_datagram(client, server):
    """Checks one UDP request and its reply, and returns the public endpoint."""
    payload = b"socket %d" % client.fileno()
    client.sendto(payload, server.getsockname())
    request, public_endpoint = server.recvfrom(100)
    server.sendto(request, public_endpoint)
    assert client.recvfrom(100) == (payload, server.getsockname())
    return public_endpoint


def exchange_segment(client, accepted):
    for sender, receiver in (client, accepted), (accepted, client):
        sender.sendall(b"data")
        assert receiver.recv(100) == b"data"
