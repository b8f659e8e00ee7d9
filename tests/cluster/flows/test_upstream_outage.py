"""An outage between the router and the internet does not count as the silence of a peer that keeps sending (S10)."""

import json
import time

import pytest

from datagram_flows import DatagramFlow, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vms, list_leases, wait_for_floors, wait_until_connected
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
