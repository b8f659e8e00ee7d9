"""A border that sheds a flood to one port delays the holds of the nearby ports only."""

import json
import socket

from datagram_flows import open_udp_socket, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import count_leased_ports, declare_gateway, declare_vm, list_leases, wait_for_floors
from tcp_pairs import SERVER_ADDRESS

GATEWAY = declare_gateway("shop", udp_timeout="6s", icmp_timeout="1s", reuse_delay="2s")
VMS = [declare_vm("bursty", "shop")]
UDP_SEGMENT = 103
FLOW_COUNT = 4000


def test_flood_to_one_port_keeps_no_distant_block_leased(create_cluster, tmp_path):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[GATEWAY], vms=VMS)))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path,
                                     "--border-argument=--fast-path=off")
    wait_for_floors(cluster, [GATEWAY], VMS)
    # An overflow loses unknown packets, which rightly delays every hold.
    cluster.run_in("border-0", "ip", "link", "set", "nat0", "txqueuelen", "32767")
    lease = list_leases(cluster, "shop")[0]
    # ICMP errors from a closed port would be shed too, which also delays every hold of the address.
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    flooder = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    flooder.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 8)

    def send_burst():
        """With 64 datagrams per call, the queue fills much faster than the border can forward."""
        for _ in range(300):
            flooder.sendto(bytes(8 * 64), (lease["address"], lease["first_port"]))

    with repeat_in_background(send_burst, 0.4):
        wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_drops_total", reason="overload"), 60,
                   "packets that the border sheds")

        def open_flows():
            send_from_ports(cluster, "bursty", range(2000, 2000 + FLOW_COUNT), server.getsockname())
            return count_leased_ports(cluster, "shop") >= FLOW_COUNT

        wait_until(open_flows, 60, f"{FLOW_COUNT} leased ports")
        wait_until(lambda: count_leased_ports(cluster, "shop") < FLOW_COUNT / 2, 120, "the release of idle blocks")
