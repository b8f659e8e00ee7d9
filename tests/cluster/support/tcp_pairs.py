"""TCP connections from VMs to the internet namespace, with both ends held by the test."""

import concurrent.futures
import errno
import os
import socket

SERVER_ADDRESS = "198.51.100.1"


class TcpServer:
    def __init__(self, cluster):
        self.cluster = cluster
        self.listener = cluster.create_socket("internet")
        self.listener.bind((SERVER_ADDRESS, 0))
        self.listener.listen()
        self.endpoint = format_endpoint(self.listener.getsockname())

    def open_pairs(self, vm_name, count=1):
        """Returns (client, server) sockets. Stops at the first refused connection."""
        def connect_all():
            pairs = []
            try:
                while len(pairs) < count:
                    client = socket.create_connection(self.listener.getsockname(), timeout=10)
                    pairs.append((client, self.listener.accept()[0]))
            except ConnectionRefusedError:
                pass
            return pairs

        return self.cluster.call_in(vm_name, connect_all)


def is_refused(cluster, vm_name):
    """Returns whether a connection is refused at once. Use it while no reply can come from the server."""
    with cluster.create_socket(vm_name) as client:
        client.settimeout(0.5)
        return client.connect_ex((SERVER_ADDRESS, 9)) == errno.ECONNREFUSED


def format_endpoint(address):
    return "{}:{}".format(*address)


def assert_connected(pair):
    for sender, receiver in (pair, reversed(pair)):
        receiver.settimeout(10)
        sender.sendall(b"x")
        assert receiver.recv(1) == b"x"


def assert_bulk_transfer_is_intact(pair):
    data = os.urandom(20 << 20)
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        for sender, receiver in (pair, reversed(pair)):
            receiver.settimeout(30)
            sender.settimeout(30)
            executor.submit(sender.sendall, data)
            assert receiver.makefile("rb").read(len(data)) == data
