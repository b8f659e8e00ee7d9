"""A stream that its VM has heard reaches no other VM, although all of its later packets were lost (S10)."""

import itertools
import socket

import pytest
from datagram_flows import open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import PORTS_PER_ADDRESS, declare_gateway, declare_vm, list_leases
from tcp_pairs import SERVER_ADDRESS

BLOCK_SIZE = 1024
GATEWAY = declare_gateway("shop", block_size=BLOCK_SIZE, udp_timeout="3s", icmp_timeout="1s", reuse_delay="2s")
# The kernel avoids each port that equals a held one modulo 64, which leaves at least half of the block.
STREAM_COUNT = 32
LOSS_TABLE = "ip loss"


def list_received_ports(capture, payload):
    """Returns the private ports that have received `payload`, from at most 5,000 packets."""
    packets = zip(receive_until_idle(capture, 0.05), range(5000))
    return {packet[22:24] for (packet, _), _ in packets if packet.endswith(payload)}


def use_third_of_the_block(cluster, server, block_index):
    """Opens flows from the VM `new` until it has had a third of the block's ports. Returns their endpoints."""
    endpoints = set()
    first_ports = itertools.cycle(range(2000, 60000, 2000))

    def open_flows():
        first_port = next(first_ports)
        send_from_ports(cluster, "new", range(first_port, first_port + 2000), server.getsockname())
        endpoints.update(sender for payload, sender in receive_until_idle(server, 0.02)
                         if payload == b"request" and sender[1] // BLOCK_SIZE == block_index)
        return len(endpoints) >= BLOCK_SIZE // 3

    wait_until(open_flows, 120, f"flows of the VM new on a third of block_index={block_index}")
    return endpoints


@pytest.mark.parametrize("loses_power", [False, True], ids=["release", "reboot"])
def test_next_holder_avoids_the_tuples_of_lost_streams(start_region, loses_power):
    cluster = start_region([GATEWAY], [declare_vm("old", "shop"), declare_vm("new", "shop", "host-1")])
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    capture = cluster.create_socket("old", socket.SOCK_RAW, socket.IPPROTO_UDP)
    send_from_ports(cluster, "old", range(2000, 2000 + STREAM_COUNT), server.getsockname(), b"subscribe")
    streams = {server.recvfrom(100)[1] for _ in range(STREAM_COUNT)}
    round_payload = [b"stream"]

    other_peer = open_udp_socket(cluster, "internet", SERVER_ADDRESS)

    def send_round():
        for endpoint in streams:
            server.sendto(round_payload[0], endpoint)
        # Without other traffic, the borders would notice the loss as an outage, and no hold would end.
        other_peer.sendto(b"scan", (min(streams)[0], 9))

    with repeat_in_background(send_round, 0.2):
        for round_payload[0] in (b"first", b"second"):
            wait_until(lambda: len(list_received_ports(capture, round_payload[0])) == STREAM_COUNT,
                       description="a packet of each stream")
        if loses_power:
            wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_long_holds_total") >= STREAM_COUNT,
                       description="a long hold for each stream")
            wait_until(lambda: cluster.get_metric("controller-0", "blocknat_controller_long_holds"),
                       description="the long holds in the log")
        cluster.run_in("router", "nft", f"table {LOSS_TABLE} {{ chain rules {{ type filter hook forward priority 0; "
                                        f"udp sport {server.getsockname()[1]} drop; }}; }}")
        if loses_power:
            cluster.run_cli("dev", "power-off", "host-0")
            cluster.run_cli("dev", "start", "host-0")
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")],
                               gateways=[GATEWAY | dict(min_ports_per_vm=PORTS_PER_ADDRESS)])
        wait_until(lambda: sum(lease["host"] == "host-1" for lease in list_leases(cluster, "shop"))
                   == PORTS_PER_ADDRESS // BLOCK_SIZE, 90, "every block on host-1")
        cluster.run_cli("dev", "kill", "host-1")
        cluster.run_cli("dev", "start", "host-1")

        endpoints = use_third_of_the_block(cluster, server, min(streams)[1] // BLOCK_SIZE)

    assert endpoints.isdisjoint(streams), f"the VM new has the tuples of {len(endpoints & streams)} streams"
