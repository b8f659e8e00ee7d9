"""Compares the "traffic" events of flow logs with what a test has sent."""

import collections
import json
import os

from attachments import receive_token
from dev_cluster import wait_until

COUNT_KEYS = ("outbound_packets", "outbound_bytes", "inbound_packets", "inbound_bytes")
UDP_HEADERS_SIZE = 28


def read_events(*paths):
    """Omits a last line that is not complete yet."""
    return [json.loads(line) for path in paths if path.exists() for line in path.read_text().split("\n")[:-1]]


def sum_counts(events, **fields):
    sums = collections.Counter()
    for event in events:
        if event["event"] == "traffic" and fields.items() <= event.items():
            sums.update({key: event[key] for key in COUNT_KEYS})
    return dict(sums)


class CountedFlow:
    """Sends on an unused UdpFlow. No datagram is repeated, so each one must arrive."""

    def __init__(self, flow):
        self.flow = flow
        self.destination = "{}:{}".format(*flow.server.getsockname())
        self.expected_counts = collections.Counter()

    def send_datagram(self, direction, sender, receiver, destination, size):
        token = os.urandom(size)
        sender.sendto(token, destination)
        self.expected_counts.update({f"{direction}_packets": 1, f"{direction}_bytes": UDP_HEADERS_SIZE + size})
        source = receive_token(receiver, token, 30)
        assert source, f"an {direction} datagram was lost"
        return source

    def exchange_datagrams(self, request_count):
        """Each request gets two replies."""
        client, server = self.flow.client, self.flow.server
        for _ in range(request_count):
            public_endpoint = self.send_datagram("outbound", client, server, server.getsockname(), 20)
            for size in 30, 41:
                self.send_datagram("inbound", server, client, public_endpoint, size)

    def assert_logged(self, vm_name, list_paths):
        def sum_logged_counts():
            return sum_counts(read_events(*list_paths()), vm=vm_name, protocol="udp", destination=self.destination)

        wait_until(lambda: all(sum_logged_counts().get(key, 0) >= count for key, count in self.expected_counts.items()),
                   60, f"the counts {dict(self.expected_counts)}")
        assert sum_logged_counts() == self.expected_counts
