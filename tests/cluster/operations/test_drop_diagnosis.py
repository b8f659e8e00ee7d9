"""`diagnose vm` and `status` explain what the NAT drops or refuses."""

import contextlib
import socket
import time

from attachments import wait_for_guest
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS

SO_NO_CHECK = 11


def list_findings(cluster, vm_name):
    return {finding["code"]: finding for finding in cluster.get_json("diagnose", "vm", vm_name)["findings"]}


def find_message(cluster, section, name):
    return next((entry["message"] for entry in cluster.get_json("status")[section] if entry["name"] == name), None)


def test_dropped_packets_are_attributed_to_their_vm(create_cluster, packet_path_arguments):
    cluster = create_cluster().start(*packet_path_arguments)
    tunnel = cluster.create_socket("vm-2", socket.SOCK_RAW, socket.IPPROTO_ESP)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 4500))
    server.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)
    server.settimeout(10)
    client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)

    tunnel.sendto(bytes(32), (SERVER_ADDRESS, 0))
    client.sendto(b"request", server.getsockname())
    server.sendto(bytes(1600), server.recvfrom(64)[1])

    finding = wait_until(lambda: list_findings(cluster, "vm-2").get("unsupported_protocol"))
    assert finding["severity"] == "error" and finding["message"].startswith("1 packet(s)")
    finding = wait_until(lambda: list_findings(cluster, "vm-0").get("fragment_without_checksum"))
    assert f"from {SERVER_ADDRESS}:4500 " in finding["message"]
    assert "unsupported_protocol" not in list_findings(cluster, "vm-0")
    # This VM shares the public address of vm-0.
    assert "fragment_without_checksum" not in list_findings(cluster, "vm-1")


def test_overflow_of_a_queue_is_attributed_to_its_vm(create_cluster):
    cluster = create_cluster().start("--agent-argument=--fast-path=off")
    client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
    for vm_name in "vm-0", "vm-2":
        wait_for_guest(cluster, vm_name)

    cluster.run_cli("dev", "pause", "host-0")
    for _ in range(30000):
        with contextlib.suppress(BlockingIOError):
            client.sendto(bytes(1000), socket.MSG_DONTWAIT, (SERVER_ADDRESS, 9))
    # The agent discards its queues if it is 1 s late for a deadline, and an idle one has a deadline each second.
    time.sleep(3)
    cluster.run_cli("dev", "resume", "host-0")

    assert wait_until(lambda: list_findings(cluster, "vm-0").get("interface_overload"))["severity"] == "error"
    assert wait_until(lambda: list_findings(cluster, "vm-2").get("host_overload"))["severity"] == "warning"
    assert "interface_overload" not in list_findings(cluster, "vm-2")


def test_status_names_an_exhausted_gateway(cluster):
    # The two floors leave few blocks for growth.
    cluster.apply_manifest(
        gateways=[{"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"], "min_ports_per_vm": 30000}])
    sender = cluster.create_socket("vm-0", socket.SOCK_RAW, socket.IPPROTO_UDP)

    def open_flows():
        for port in range(2000, 42000):
            with contextlib.suppress(OSError):
                sender.sendto(port.to_bytes(2, "big") + bytes.fromhex("270f 0008 0000"), (SERVER_ADDRESS, 0))
        return find_message(cluster, "alerts", "PoolExhausted")

    assert wait_until(open_flows, timeout=60).endswith(": shop")
    status = wait_until(lambda: (status := cluster.get_json("status"))["nodes_healthy"] and status)
    assert not status["healthy"] and not status["outage"]
    assert "Risk:         PoolLow: gateways have under 30% of their blocks available: shop" in cluster.run_cli(
        "status").stdout


def test_status_names_a_border_whose_kernel_table_is_too_small(create_cluster):
    cluster = create_cluster().start("--borders", 1, "--border-argument=--fast-path=on",
                                     "--border-argument=--fast-path-blocks=4096")
    assert find_message(cluster, "risks", "FastPathBlocksExceeded") is None

    cluster.run_cli("apply", "-f", "-", input="gateways: [{name: wide, addresses: [198.18.0.0/28]}]")

    assert wait_until(lambda: find_message(cluster, "risks", "FastPathBlocksExceeded")).endswith(": border-0")
