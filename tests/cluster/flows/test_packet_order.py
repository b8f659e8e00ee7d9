"""The order of one socket's packets."""

import contextlib
import itertools
import socket
import struct
import time

from datagram_flows import open_udp_socket
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm
from tcp_pairs import SERVER_ADDRESS

UDP_SEGMENT = 103
DATAGRAM = struct.Struct("!II1192x")
BATCH_SIZE = 10
ROUND_COUNT = 20
# Half of the time for which a kernel program leaves a flow to its daemon. A longer round has met a stall.
MAX_ROUND_DURATION = 0.05


def test_single_datagram_does_not_overtake_an_offloaded_batch(start_region):
    cluster = start_region([declare_gateway("shop")], [declare_vm("web", "shop")])
    round_numbers, rounds = itertools.count(), []

    def run_round():
        round_number, indexes, start_time = next(round_numbers), [], time.monotonic()
        datagrams = [DATAGRAM.pack(round_number, index) for index in range(BATCH_SIZE + 1)]
        client.sendmsg([b"".join(datagrams[:BATCH_SIZE])],
                       [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", DATAGRAM.size))], 0, server.getsockname())
        client.sendto(datagrams[BATCH_SIZE], server.getsockname())
        with contextlib.suppress(TimeoutError):
            while len(indexes) < len(datagrams):
                received_round_number, index = DATAGRAM.unpack(server.recv(DATAGRAM.size))
                indexes += [index] * (received_round_number == round_number)
        if time.monotonic() - start_time < MAX_ROUND_DURATION:
            rounds.append(indexes)
        return len(rounds) == ROUND_COUNT

    with open_udp_socket(cluster, "internet", SERVER_ADDRESS) as server, open_udp_socket(cluster, "web") as client:
        server.settimeout(1)
        wait_until(run_round, 120, f"{ROUND_COUNT} complete rounds")

    assert rounds == [list(range(BATCH_SIZE + 1))] * ROUND_COUNT
