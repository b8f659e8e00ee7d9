"""With `mapping: endpoint_independent`, STUN finds one mapping, and VMs punch direct UDP paths."""

import contextlib
import json
import os
import signal
import socket
import subprocess

import pytest

from datagram_flows import open_udp_socket
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, reload_agent, wait_for_floors
from tcp_pairs import SERVER_ADDRESS

OTHER_SERVER_ADDRESS = "198.51.100.2"
GATEWAYS = [declare_gateway("shop", 1, mapping="endpoint_independent"),
            declare_gateway("blog", 2, mapping="endpoint_independent"),
            declare_gateway("plain", 3, min_ports_per_vm=1024)]
VMS = [declare_vm("first", "shop"), declare_vm("local", "blog"), declare_vm("remote", "blog", "host-1", "10.0.0.6"),
       declare_vm("sibling", "shop", "host-1", "10.0.0.6"), declare_vm("plain", "plain")]


@pytest.fixture(scope="module")
def region(create_module_cluster, packet_path_arguments, tmp_path_factory):
    manifest_path = tmp_path_factory.mktemp("mapping") / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=GATEWAYS, vms=VMS)))
    cluster = create_module_cluster().start("--hosts", 2, "--borders", 2, "--controllers", 1, "-f", manifest_path,
                                            *packet_path_arguments)
    wait_for_floors(cluster, GATEWAYS, VMS)
    yield cluster
    cluster.stop()


@contextlib.contextmanager
def run_stun_server(cluster, directory):
    """The server listens only in the namespace `internet`, on two addresses and two ports (RFC 5780)."""
    with cluster.spawn_in("internet", "turnserver", "-n", "--stun-only", "--no-auth", "--no-cli", "--no-tcp",
                          "--no-tls", "--no-dtls", "-L", SERVER_ADDRESS, "-L", OTHER_SERVER_ADDRESS,
                          "--log-file=stdout", f"--pidfile={directory}/pid", f"--db={directory}/database",
                          stdout=subprocess.DEVNULL) as server:
        try:
            wait_until(lambda: all(
                f"{address}:{port}" in cluster.run_in("internet", "ss", "-Hlnu").stdout
                for address in (SERVER_ADDRESS, OTHER_SERVER_ADDRESS) for port in (3478, 3479)))
            yield
        finally:
            server.kill()


def receive_request(client, server):
    """Returns the public endpoint of `client` that `server` sees."""
    token = os.urandom(8)
    server.settimeout(0.5)

    def find_source():
        client.sendto(token, server.getsockname())
        with contextlib.suppress(TimeoutError):
            while (received := server.recvfrom(100))[0] != token:
                pass
            return received[1]

    return wait_until(find_source, description="a request at the server")


def discover_endpoint(cluster, client):
    """Returns the public endpoint that a new server sees."""
    with open_udp_socket(cluster, "internet", SERVER_ADDRESS) as server:
        return receive_request(client, server)


def test_coturn_finds_independent_mapping_and_dependent_filtering(region, tmp_path):
    with run_stun_server(region, tmp_path):
        report = region.run_in("first", "turnutils_natdiscovery", "-m", "-f", SERVER_ADDRESS).stdout
        default_report = region.run_in("plain", "turnutils_natdiscovery", "-m", SERVER_ADDRESS).stdout

    assert "NAT with Endpoint Independent Mapping!" in report
    assert "NAT with Address and Port Dependent Filtering!" in report
    assert "NAT with Address and Port Dependent Mapping!" in default_report


@pytest.mark.parametrize("peer_name", ["remote", "local", "sibling"], ids=["two-hosts", "one-host", "one-gateway"])
def test_vms_punch_a_direct_path_that_no_other_socket_can_use(region, peer_name):
    first, second = (open_udp_socket(region, name) for name in ("first", peer_name))
    first_endpoint, second_endpoint = (discover_endpoint(region, client) for client in (first, second))
    stranger = open_udp_socket(region, peer_name)

    def count_unsolicited_packets():
        return sum(region.get_metric(host, "blocknat_agent_drops_total", reason="unsolicited")
                   for host in ("host-0", "host-1"))

    def send_filtered_datagram(sender, endpoint):
        initial_count = count_unsolicited_packets()
        sender.sendto(b"filtered", endpoint)
        wait_until(lambda: count_unsolicited_packets() > initial_count, description="the drop")

    send_filtered_datagram(first, second_endpoint)
    second.sendto(b"punch", first_endpoint)
    assert first.recvfrom(100) == (b"punch", second_endpoint)
    send_filtered_datagram(stranger, first_endpoint)

    for sender, receiver, source, destination in [(first, second, first_endpoint, second_endpoint),
                                                  (second, first, second_endpoint, first_endpoint)]:
        sender.sendto(b"data", destination)
        assert receiver.recvfrom(100) == (b"data", source)


def test_sockets_beyond_the_floor_get_ports_of_their_own(region):
    with contextlib.ExitStack() as stack:
        server = stack.enter_context(open_udp_socket(region, "internet", SERVER_ADDRESS))
        other_server = stack.enter_context(open_udp_socket(region, "internet", OTHER_SERVER_ADDRESS))
        clients = region.call_in("first", lambda: [
            stack.enter_context(socket.socket(socket.AF_INET, socket.SOCK_DGRAM)) for _ in range(300)])
        endpoints = [receive_request(client, server) for client in clients]

        assert len(set(endpoints)) == len(clients)
        assert [receive_request(client, other_server) for client in clients] == endpoints


def test_mapping_survives_a_reload_and_a_crash(region, fast_path_mode):
    client = open_udp_socket(region, "remote")
    endpoint = discover_endpoint(region, client)

    reload_agent(region, "host-1")
    assert discover_endpoint(region, client) == endpoint

    os.kill(region.get_nodes()["host-1"]["pid"], signal.SIGKILL)
    wait_until(lambda: region.get_nodes()["host-1"]["state"] == "stopped")
    if fast_path_mode == "on":
        assert discover_endpoint(region, client) == endpoint
    region.run_cli("dev", "start", "host-1")
    assert discover_endpoint(region, client) == endpoint
    region.wait_for_listener("host-1", region.get_nodes()["host-1"]["metrics"].split(":")[1])
    assert discover_endpoint(region, client) == endpoint
