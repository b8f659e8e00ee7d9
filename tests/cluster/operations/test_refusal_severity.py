"""`diagnose vm` shows each cause of the last minute's refusals as an error (AP14)."""

import socket

from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS


def test_each_recent_refusal_reason_is_an_error(create_cluster):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1)
    gateway = cluster.get_json("get", "gateway", "shop")
    cluster.apply_manifest(gateways=[{**gateway, "max_ports_per_vm": 64}])

    def send_and_get_severities(address, socket_count):
        for _ in range(socket_count):
            with cluster.create_socket("vm-0", socket.SOCK_DGRAM) as client:
                client.sendto(b"request", (address, 9))
        return {finding["code"]: finding["severity"]
                for finding in cluster.get_json("diagnose", "vm", "vm-0")["findings"]}

    wait_until(lambda: send_and_get_severities(SERVER_ADDRESS, 40).get("vm_port_limit") == "error", timeout=60)

    severities = wait_until(lambda: (result := send_and_get_severities("192.168.77.1", 1)).get(
        "forbidden_destination") == "error" and result)

    assert severities["vm_port_limit"] == "error", severities
