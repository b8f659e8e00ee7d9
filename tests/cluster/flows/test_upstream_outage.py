"""An outage between the router and the internet does not count as the silence of a peer that keeps sending (S10)."""

import itertools
import json
import socket
import time

import pytest

from datagram_flows import DatagramFlow, open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import (PORTS_PER_ADDRESS, declare_gateway, declare_vm, declare_vms, list_leases, wait_for_floors,
                         wait_until_connected)
from tcp_pairs import SERVER_ADDRESS

GATEWAYS = [declare_gateway("shop", udp_timeout="5s", icmp_timeout="1s", reuse_delay="5s")]
VMS = declare_vms(["old", "sender"], "shop")


@pytest.mark.parametrize("egress, border_count", [("tunnel", 1), ("direct", 1), ("tunnel", 4)])
def test_block_of_a_stream_stays_leased_through_the_outage(create_cluster, tmp_path, egress, border_count):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(settings=dict(egress=egress), gateways=GATEWAYS, vms=VMS)))
    cluster = create_cluster().start("--hosts", 1, "--borders", border_count, "--controllers", 1, "-f", manifest_path)
    wait_for_floors(cluster, GATEWAYS, VMS)
    flow = DatagramFlow(cluster, "old")
    [lease_id] = [lease["id"] for lease in list_leases(cluster, "shop")
                  if lease["first_port"] <= flow.public_endpoint[1] <= lease["last_port"]]

    def is_leased():
        return any(lease["id"] == lease_id for lease in list_leases(cluster, "shop"))

    with repeat_in_background(lambda: flow.server.sendto(b"stream", flow.public_endpoint), 0.05):
        for _ in range(60):  # The borders see steady traffic for 3 s.
            flow.client.recv(100)
        cluster.run_in("router", "ip", "rule", "add", "iif", "internet", "blackhole")
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")])
        # A border samples its counters, and takes a burst in the sample of its last reception as answered.
        for _ in range(3):
            send_from_ports(cluster, "sender", [2000] * 500, (SERVER_ADDRESS, 9))
            time.sleep(0.8)
        # Direct packets count only once the border has received nothing for 3 s.
        ports = [2000] * (50 if egress == "direct" else 0)
        with repeat_in_background(lambda: send_from_ports(cluster, "sender", ports, (SERVER_ADDRESS, 9)), 0.2):
            time.sleep(15)  # 1.5 times udp_timeout plus reuse_delay.
        assert is_leased(), f"lease_id={lease_id} was released while its peer kept sending"
        cluster.run_in("router", "ip", "rule", "delete", "iif", "internet", "blackhole")
        wait_until_connected(cluster, "sender")
    wait_until(lambda: not is_leased(), 60, "the release after the outage and the stream have ended")


def test_unreported_streams_of_a_rebooted_host_reach_no_other_vm(start_region):
    gateway = GATEWAYS[0] | dict(block_size=1024)
    cluster = start_region([gateway, declare_gateway("blog", 2)], [
        declare_vm("old", "shop"), declare_vm("new", "shop", "host-1", "10.0.0.6"),
        declare_vm("sender", "blog", "host-1")])
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    capture = cluster.create_socket("old", socket.SOCK_RAW, socket.IPPROTO_UDP)
    other_flow = DatagramFlow(cluster, "sender")
    first_ports = itertools.cycle(range(2000, 60000, 2000))
    streams, new_endpoints = set(), set()

    def send_round():
        for endpoint in list(streams):
            server.sendto(b"stream", endpoint)
        for _ in range(20):
            other_flow.send_both_ways()

    def open_flows():
        """Returns the number of ports that the VM new has had in the streams' block."""
        first_port = next(first_ports)
        send_from_ports(cluster, "new", range(first_port, first_port + 2000), server.getsockname())
        new_endpoints.update(sender for payload, sender in receive_until_idle(server, 0.02) if payload == b"request")
        assert new_endpoints.isdisjoint(streams), f"the VM new has the tuples of {new_endpoints & streams}"
        return sum(port // 1024 == min(streams)[1] // 1024 for _, port in new_endpoints)

    with repeat_in_background(send_round, 0.1):
        time.sleep(3)  # The borders see steady traffic.
        cluster.run_cli("dev", "pause", "controller-0")  # It gets no report of a long hold.
        send_from_ports(cluster, "old", range(2000, 2032), server.getsockname(), b"subscribe")
        streams.update([server.recvfrom(100)[1] for _ in range(32)])
        for _ in range(3 * len(streams)):
            capture.recv(100)
        cluster.run_in("router", "ip", "rule", "add", "iif", "internet", "blackhole")
        cluster.run_cli("dev", "power-off", "host-0", "controller-0")
        cluster.run_cli("dev", "start", "controller-0", "host-0")
        wait_until(lambda: cluster.run_cli("delete", "vm", "old", "--yes", check=False).returncode == 0)
        cluster.apply_manifest(gateways=[gateway | dict(min_ports_per_vm=PORTS_PER_ADDRESS)])
        wait_until(lambda: sum(lease["host"] == "host-1" for lease in list_leases(cluster, "shop"))
                   == PORTS_PER_ADDRESS // 1024, 90, "every block on host-1")
        assert cluster.get_metric("controller-0", "blocknat_controller_long_holds") <= 1, "only sender has a stream"
        time.sleep(12)  # Longer than the probation, which is udp_timeout plus reuse_delay.
        for _ in range(12):
            open_flows()

        cluster.run_in("router", "ip", "rule", "delete", "iif", "internet", "blackhole")
        wait_until(lambda: open_flows() >= 1024 // 3, 120, "flows on a third of the streams' block")
