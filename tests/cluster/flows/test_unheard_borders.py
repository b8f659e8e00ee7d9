"""Borders that have restarted, or have lost their controllers."""

import contextlib
import json
import socket
import time

import pytest

from audit.underlay import Underlay
from datagram_flows import DatagramFlow, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vms, list_leases, wait_for_floors, wait_until_connected
from tcp_pairs import SERVER_ADDRESS, TcpServer

GATEWAYS = [declare_gateway("shop", udp_timeout="5s", icmp_timeout="1s", reuse_delay="5s")]
VMS = declare_vms(["old", "sender"], "shop")


def start_cluster(create_cluster, tmp_path):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=GATEWAYS, vms=VMS)))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path)
    wait_for_floors(cluster, GATEWAYS, VMS)
    wait_until_connected(cluster, "old")
    return cluster


@pytest.mark.parametrize("sends_after_restart, disk", [(True, "keep"), (False, "keep"), (True, "empty")])
def test_border_restarts_during_an_outage_beyond_the_router(create_cluster, tmp_path, sends_after_restart, disk):
    cluster = start_cluster(create_cluster, tmp_path)
    flow = DatagramFlow(cluster, "old")
    [lease_id] = [lease["id"] for lease in list_leases(cluster, "shop")
                  if lease["first_port"] <= flow.public_endpoint[1] <= lease["last_port"]]

    def wait_for_marker(name):
        wait_until(lambda: any(cluster.directory.rglob(name)), description=f"the file {name}")

    with (repeat_in_background(lambda: flow.server.sendto(b"stream", flow.public_endpoint), 0.05),
          contextlib.ExitStack() as sender):
        sender.enter_context(
            repeat_in_background(lambda: send_from_ports(cluster, "sender", [2000] * 50, (SERVER_ADDRESS, 9)), 0.2))
        # The setup's pings may have left the file, which the stream's first second can remove again.
        for _ in range(50):
            flow.client.recv(100)
        wait_for_marker("steady-traffic")
        cluster.run_in("router", "ip", "rule", "add", "iif", "internet", "blackhole")
        if not sends_after_restart:
            wait_for_marker("uplink-outage")
            sender.close()
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")])
        cluster.run_cli("dev", "kill", "border-0")
        cluster.run_cli("dev", "start", "border-0", "--disk", disk)
        time.sleep(20)  # Twice udp_timeout plus reuse_delay.
        assert lease_id in [lease["id"] for lease in list_leases(cluster, "shop")], "released while its peer sent"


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
