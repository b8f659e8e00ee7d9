"""Replies that a lagging border drops do not count as silence, although another border has their lease (S10)."""

import json
import socket
import time

from audit.underlay import Underlay
from datagram_flows import open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vms, list_leases, wait_for_floors
from tcp_pairs import SERVER_ADDRESS

GATEWAYS = [declare_gateway("shop", udp_timeout="5s", icmp_timeout="1s", reuse_delay="5s")]
VMS = declare_vms(["old", "neighbor"], "shop")
UDP_PAYLOAD_OFFSET = 28


def test_lagging_border_beside_a_drained_one(create_cluster, tmp_path):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=GATEWAYS, vms=VMS)))
    cluster = create_cluster().start("--hosts", 1, "--borders", 2, "--controllers", 1, "-f", manifest_path)
    wait_for_floors(cluster, GATEWAYS, VMS)
    cluster.run_cli("border", "drain", "border-1", "--wait")
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    capture = cluster.create_socket("old", socket.SOCK_RAW, socket.IPPROTO_UDP)

    def map_ports_to_leases():
        return {port: lease["id"] for lease in list_leases(cluster, "shop")
                for port in range(lease["first_port"], lease["last_port"] + 1)}

    def send_round(ports):
        for port in ports:
            server.sendto(b"%d" % port, (GATEWAYS[0]["addresses"][0], port))

    def find_lost_streams():
        """Returns some ports of live flows whose replies do not arrive."""
        send_from_ports(cluster, "old", range(2000, 2400), server.getsockname())
        ports = sorted({endpoint[1] for _, endpoint in receive_until_idle(server, 0.3)} - known_ports)[-50:]
        send_round(ports)
        return set(ports) - {int(packet[UDP_PAYLOAD_OFFSET:]) for packet, _ in receive_until_idle(capture, 0.3)}

    known_ports = set(map_ports_to_leases())
    with Underlay(cluster).partition_node("border-0", ["controller-0", "border-1"], "both"):
        ports = wait_until(find_lost_streams, 60, "a flow in a block that border-0 does not know")
        lease_ids = {lease_id for port, lease_id in map_ports_to_leases().items() if port in ports}
        assert lease_ids
        with repeat_in_background(lambda: send_round(ports), 0.2):
            cluster.apply_manifest(delete=[dict(kind="vm", name="old")])
            time.sleep(15)  # 1.5 times udp_timeout plus reuse_delay.
            assert lease_ids <= set(map_ports_to_leases().values()), "released while its peer kept sending"
    wait_until(lambda: lease_ids.isdisjoint(map_ports_to_leases().values()), 60, "the release after the fault")
