"""DNS and ping work on a block in probation, and deliver only the replies to their own requests (S11)."""

import json
import struct

import pytest

from attachments import UdpFlow
from datagram_flows import open_udp_socket
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, list_leases, wait_until_connected

GATEWAY = declare_gateway("shop", udp_timeout="5m", reuse_delay="1s")
RESOLVER_ADDRESS = "198.51.100.2"


def make_dns_message(query_id, flags=0, name=b"\x04shop\x07example\x00"):
    return struct.pack("!6H", query_id, flags, 1, 0, 0, 0) + name + struct.pack("!2H", 1, 1)


def test_dns_and_ping_work_after_a_restore(start_region, tmp_path):
    cluster = start_region([GATEWAY], [declare_vm("web", "shop")])
    old_lease_id = max(lease["id"] for lease in list_leases(cluster, "shop"))
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")

    def has_new_lease():
        result = cluster.run_cli("get", "leases", "-o", "json", check=False)
        return result.returncode == 0 and any(lease["id"] > old_lease_id and lease["state"] == "leased"
                                              for lease in json.loads(result.stdout)["leases"])

    wait_until(has_new_lease, 90, "a lease after the restore")
    wait_until_connected(cluster, "web")
    resolver = open_udp_socket(cluster, "internet", RESOLVER_ADDRESS, 53)
    for query_id in range(200):
        with open_udp_socket(cluster, "web") as client:
            client.sendto(make_dns_message(query_id), resolver.getsockname())
            endpoint = resolver.recvfrom(100)[1]
            if query_id % 50 == 0:
                resolver.sendto(make_dns_message(query_id + 1000, 0x8000), endpoint)
                resolver.sendto(make_dns_message(query_id, 0x8000, b"\x04mail\x00"), endpoint)
            resolver.sendto(make_dns_message(query_id, 0x8000), endpoint)
            assert client.recv(100) == make_dns_message(query_id, 0x8000)

    flow = UdpFlow(cluster, open_udp_socket(cluster, "web"))
    flow.client.connect(flow.server.getsockname())
    flow.client.send(b"request")
    with pytest.raises(ConnectionRefusedError):
        flow.client.recv(100)
