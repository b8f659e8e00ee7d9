"""Borders that have lost their controllers."""

import json
import socket
import time

from audit.underlay import Underlay
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vms, wait_for_floors, wait_until_connected
from tcp_pairs import TcpServer

GATEWAYS = [declare_gateway("shop", udp_timeout="5s", icmp_timeout="1s", reuse_delay="5s")]
VMS = declare_vms(["old", "sender"], "shop")


def start_cluster(create_cluster, tmp_path):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=GATEWAYS, vms=VMS)))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path)
    wait_for_floors(cluster, GATEWAYS, VMS)
    wait_until_connected(cluster, "old")
    return cluster


def test_connections_open_or_are_refused_while_no_border_hears_a_controller(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, tmp_path)
    server = TcpServer(cluster)
    server.listener.listen(1024)
    clients = [cluster.create_socket("old") for _ in range(200)]

    def count_unanswered_clients():
        syn_sent_state = 2
        return sum(client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == syn_sent_state for client in clients)

    with Underlay(cluster).partition_node("border-0", ["controller-0"], "both"):
        time.sleep(5)  # The controller gives up waiting for the border.
        for client in clients:
            client.setblocking(False)
            client.connect_ex(server.listener.getsockname())
            time.sleep(0.02)
        wait_until(lambda: count_unanswered_clients() == 0, 5, "an answer or a refusal for each connection")
