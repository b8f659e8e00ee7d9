"""The order of one socket's packets."""

import contextlib
import socket
import struct
import time

import pytest

from datagram_flows import open_udp_socket
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm
from tcp_pairs import SERVER_ADDRESS

UDP_SEGMENT = 103
DATAGRAM = struct.Struct("!II1192x")
ROUND_COUNT = 20
# Half of the time for which a kernel program leaves a flow to its daemon. A longer round has met a stall.
MAX_ROUND_DURATION = 0.05


# The agent splits a batch without DF that has more segments than a block has ports.
@pytest.mark.parametrize("batch_size, block_size", [(10, 64), (20, 16)], ids=["default", "small-blocks"])
def test_single_datagram_does_not_overtake_an_offloaded_batch(start_region, batch_size, block_size):
    cluster = start_region([declare_gateway("shop", block_size=block_size)], [declare_vm("web", "shop")])
    rounds, fast_rounds = [], []  # The indexes of each round's datagrams, in the order of arrival.

    def count_drops():
        return (cluster.get_metric("host-0", "blocknat_agent_drops_total") + sum(
            cluster.get_metric(name, "blocknat_border_drops_total") for name in border_names))

    def receive_datagram():
        round_number, index = DATAGRAM.unpack(server.recv(DATAGRAM.size))
        rounds[round_number].append(index)

    def run_round():
        round_number, start_time = len(rounds), time.monotonic()
        rounds.append([])
        datagrams = [DATAGRAM.pack(round_number, index) for index in range(batch_size + 1)]
        client.sendmsg([b"".join(datagrams[:batch_size])],
                       [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", DATAGRAM.size))], 0, server.getsockname())
        client.sendto(datagrams[batch_size], server.getsockname())
        with contextlib.suppress(TimeoutError):
            while len(rounds[-1]) < len(datagrams):
                receive_datagram()
        if time.monotonic() - start_time < MAX_ROUND_DURATION:
            fast_rounds.append(rounds[-1])
        return len(fast_rounds) == ROUND_COUNT

    def is_each_loss_counted():
        with contextlib.suppress(TimeoutError):
            while any(len(indexes) <= batch_size for indexes in rounds):
                receive_datagram()
        return sum(len(indexes) <= batch_size for indexes in rounds) <= count_drops() - initial_drop_count

    border_names = [name for name in cluster.get_nodes() if name.startswith("border-")]
    initial_drop_count = count_drops()
    with open_udp_socket(cluster, "internet", SERVER_ADDRESS) as server, open_udp_socket(cluster, "web") as client:
        server.settimeout(1)
        wait_until(run_round, 120, f"{ROUND_COUNT} complete rounds")
        # A daemon that has stalled discards its old packets.
        wait_until(is_each_loss_counted, description="a counted drop for each incomplete round")

    assert fast_rounds == [list(range(batch_size + 1))] * ROUND_COUNT
