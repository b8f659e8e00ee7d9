"""The kernel fast path on a running cluster, also while its daemon is paused or dead."""

import concurrent.futures
import contextlib
import ctypes
import json
import os
import pathlib
import platform
import shutil
import socket
import struct
import threading
import time

import pytest

from audit.underlay import Underlay
from dev_cluster import KERNEL_VERSION, wait_until
from repository import BINARY_DIRECTORY, BLOCKNAT
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact, assert_connected

PACKETS = "blocknat_fast_path_packets_total"
OPENED_FLOWS = "blocknat_fast_path_opened_flows_total"
PUBLIC_ADDRESS = "203.0.113.1"
SILENT_ADDRESS = "198.51.100.200"
REGION = """
settings: {host_timeout: 3s}
gateways:
  - {name: shop, tenant: acme, addresses: [203.0.113.1], reuse_delay: 1s, udp_timeout: 600s, icmp_timeout: 1s}
vms:
  - {name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5, interface: vnet0}
  - {name: vm-1, gateway: shop, host: host-1, address: 10.0.0.6, interface: "tap:tap1"}
"""


def supports_bpf():
    """Returns whether this process can load a minimal tc program, independently of the daemons."""
    system_call_number = {"x86_64": 321, "aarch64": 280}[platform.machine()]
    load_command, tc_program_type = 5, 3
    return_zero = ctypes.create_string_buffer(struct.pack("=B7xB7x", 0xb7, 0x95))
    license_name = ctypes.create_string_buffer(b"GPL")
    attributes = struct.pack("=IIQQ", tc_program_type, 2, ctypes.addressof(return_zero), ctypes.addressof(license_name))
    descriptor = ctypes.CDLL(None).syscall(system_call_number, load_command, attributes, len(attributes))
    if descriptor >= 0:
        os.close(descriptor)
    return descriptor >= 0 and KERNEL_VERSION >= (6, 1)


@pytest.fixture
def start_cluster(create_cluster, tmp_path):
    def start(*arguments, udp_timeout="600s", **options):
        """A short `udp_timeout` lets a flow expire during one slow command of the test."""
        (tmp_path / "region.yaml").write_text(REGION.replace("udp_timeout: 600s", f"udp_timeout: {udp_timeout}"))
        cluster = create_cluster(**options).start("--borders=1", "--controllers=1", "-f", tmp_path / "region.yaml",
                                                  *arguments)
        if not any(cluster.get_metric(name, "blocknat_fast_path_enabled") for name in ("host-0", "border-0")):
            assert not supports_bpf(), "the kernel supports BPF, but no daemon has loaded its program"
            pytest.skip("this kernel permits no fast path")
        return cluster

    return start


class UdpFlow:
    """A flow of vm-0 that the kernel forwards in both directions on both nodes."""

    def __init__(self, cluster):
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind((SERVER_ADDRESS, 0))
        self.client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
        self.client.sendto(b"first", self.server.getsockname())
        self.public_endpoint = self.server.recvfrom(100)[1]

        def read_counts():
            return [cluster.get_metric(node, PACKETS, direction=direction)
                    for node in ("host-0", "border-0") for direction in ("outbound", "inbound")]

        def is_in_kernel():
            initial_counts = read_counts()
            return self.count_open_directions() == 2 and all(map(float.__gt__, read_counts(), initial_counts))

        wait_until(is_in_kernel)

    def count_open_directions(self):
        token = os.urandom(8)
        self.client.sendto(token, self.server.getsockname())
        self.server.sendto(token, self.public_endpoint)
        return receives_token(self.server, token) + receives_token(self.client, token)

    @contextlib.contextmanager
    def assert_lossless(self):
        """Exchanges numbered datagrams during the block, and asserts that each arrives."""
        def exchange_datagrams():
            count = 0
            while not stop_event.is_set():
                count += 1
                for sender, receiver, destination in ((self.client, self.server, self.server.getsockname()),
                                                      (self.server, self.client, self.public_endpoint)):
                    receiver.settimeout(5)
                    sender.sendto(b"%d" % count, destination)
                    assert b"%d" % count in iter(lambda: receiver.recv(100), None)
            return count

        stop_event = threading.Event()
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            exchange = executor.submit(exchange_datagrams)
            try:
                yield
            finally:
                stop_event.set()
                assert exchange.result() > 0


def receives_token(receiver, token):
    receiver.settimeout(0.5)
    try:
        return token in iter(lambda: receiver.recv(100), None)
    except TimeoutError:
        return False


def move_vm_to_bridge(cluster):
    cluster.run_in("host-0", "ip", "-batch", "-", input="link add shop up type bridge\nlink set vnet0 master shop")
    wait_until(lambda: (cluster.log_directory / "host-0.log").read_text().count("vm=vm-0 attached") == 2)


def pin_route_to_border(cluster):
    """Keeps the replies on the border when the router withdraws it, after a probe timeout of 250 ms."""
    [route] = json.loads(cluster.run_in("router", "ip", "-json", "route", "get", PUBLIC_ADDRESS).stdout)
    cluster.run_in("router", "ip", "route", "add", PUBLIC_ADDRESS, "via", route["gateway"])


def is_paused(cluster, node_name):
    threads = pathlib.Path(f"/proc/{cluster.get_nodes()[node_name]['pid']}/task")
    return all("State:\tT" in path.read_text() for path in threads.glob("*/status"))


def list_lease_ids(cluster, host_name, state="leased"):
    return {lease["id"] for lease in cluster.get_json("get", "leases")["leases"]
            if lease["host"] == host_name and lease["state"] == state}


@pytest.mark.parametrize("attachment", ["interface", "tap", "bridge_port"])
def test_connection_continues_while_both_daemons_are_paused(start_cluster, attachment):
    cluster = start_cluster("--underlay-mtu=1500")
    vm_name, host_name = ("vm-1", "host-1") if attachment == "tap" else ("vm-0", "host-0")
    if attachment == "bridge_port":
        move_vm_to_bridge(cluster)
    UdpFlow(cluster)
    [pair] = TcpServer(cluster).open_pairs(vm_name)
    wait_until(lambda: assert_connected(pair) or cluster.get_metric(host_name, PACKETS, direction="outbound"))
    pin_route_to_border(cluster)

    cluster.run_cli("dev", "pause", "controller-0", host_name, "border-0")
    wait_until(lambda: all(is_paused(cluster, name) for name in [host_name, "border-0"]))

    assert_bulk_transfer_is_intact(pair)
    pair[0].close()
    assert pair[1].recv(1) == b""


def test_kernel_opens_connections_and_clamps_their_segment_size(start_cluster):
    cluster = start_cluster("--underlay-mtu=1500")
    UdpFlow(cluster)
    initial_count = cluster.get_metric("host-0", OPENED_FLOWS)

    [pair] = TcpServer(cluster).open_pairs("vm-0")

    assert cluster.get_metric("host-0", OPENED_FLOWS) == initial_count + 1
    assert all(end.getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) <= 1408 for end in pair)
    assert_bulk_transfer_is_intact(pair)


def test_flow_table_grows_while_the_kernel_forwards_its_flows(start_cluster):
    cluster = start_cluster()
    move_vm_to_bridge(cluster)
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    flow = UdpFlow(cluster)
    ports = range(10_000, 19_000)
    pin_route_to_border(cluster)
    sender = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
    cluster.run_in("router", "ip", "route", "add", "blackhole", SILENT_ADDRESS)
    initial_count = cluster.get_metric("host-0", "blocknat_agent_packets_total", direction="inbound")

    def are_all_flows_open():
        for port in ports:
            sender.sendto(b"", (SILENT_ADDRESS, port))
        return cluster.get_metric("host-0", "blocknat_agent_live_flows") >= len(ports)

    with flow.assert_lossless():
        wait_until(are_all_flows_open, timeout=50)

    # The daemon gets a reply only if that arrives while its own flow is being moved.
    assert cluster.get_metric("host-0", "blocknat_agent_packets_total", direction="inbound") <= initial_count + 1
    assert_bulk_transfer_is_intact(pair)
    assert flow.count_open_directions() == 2
    cluster.run_cli("dev", "pause", "controller-0", "host-0")
    assert flow.count_open_directions() == 2


@pytest.mark.parametrize("attachment", ["interface", "bridge_port"])
def test_reload_loses_no_packet(start_cluster, attachment):
    cluster = start_cluster()
    if attachment == "bridge_port":
        move_vm_to_bridge(cluster)
    flow = UdpFlow(cluster)
    pin_route_to_border(cluster)

    with flow.assert_lossless():
        for _ in range(3):
            cluster.run_cli("host", "reload", "host-0")
            wait_until(lambda: cluster.get_metric("host-0", PACKETS, direction="outbound"))


def test_bridge_port_sends_each_packet_once(start_cluster):
    cluster = start_cluster()
    move_vm_to_bridge(cluster)
    flow = UdpFlow(cluster)
    sizes = [1, 2, 3, 4000]  # The fragments take the user-space path.

    for size in sizes:
        flow.client.sendto(bytes(size), flow.server.getsockname())

    flow.server.settimeout(10)
    received_sizes = (size for size in iter(lambda: len(flow.server.recv(5000)), None) if size in sizes)
    assert [next(received_sizes) for _ in sizes] == sizes


@pytest.mark.skipif(KERNEL_VERSION >= (6, 6), reason="a tcx link needs no qdisc")
def test_filter_returns_after_its_qdisc_is_replaced(start_cluster):
    cluster = start_cluster()
    move_vm_to_bridge(cluster)
    UdpFlow(cluster)

    cluster.run_in("host-0", "tc", "-batch", "-", input="qdisc delete dev vnet0 clsact\nqdisc add dev vnet0 ingress")

    wait_until(lambda: "blocknat" in cluster.run_in("host-0", "tc", "filter", "show", "dev", "vnet0", "ingress").stdout)
    UdpFlow(cluster)


@pytest.mark.parametrize("role", ["agent", "border"])
def test_daemon_without_fast_path_accepts_the_offloaded_packets_of_its_peer(start_cluster, role):
    cluster = start_cluster(f"--{role}-argument=--fast-path=off")
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    peer_name, direction = ("border-0", "inbound") if role == "agent" else ("host-0", "outbound")
    wait_until(lambda: assert_connected(pair) or cluster.get_metric(peer_name, PACKETS, direction=direction))
    assert_bulk_transfer_is_intact(pair)


def test_reply_arrives_if_its_complete_checksum_equals_a_partial_one(start_cluster):
    cluster = start_cluster("--border-argument=--fast-path=off")
    server, client = (cluster.create_socket(name, socket.SOCK_DGRAM) for name in ("internet", "vm-0"))
    server.bind((SERVER_ADDRESS, 7000))

    def exchange_in_kernel():
        client.sendto(b"request", server.getsockname())
        address, port = server.recvfrom(100)[1]
        udp_length = 10
        addresses = socket.inet_aton(SERVER_ADDRESS) + socket.inet_aton(address)
        pseudo_header_sum = int.from_bytes(addresses, "big") + socket.IPPROTO_UDP + udp_length
        payload = (-(2 * pseudo_header_sum + 7000 + port + udp_length) % 0xffff).to_bytes(2, "big")
        server.sendto(payload, (address, port))
        assert client.recv(100) == payload
        return cluster.get_metric("host-0", PACKETS, direction="inbound")

    wait_until(exchange_in_kernel)


@pytest.mark.parametrize("attachment", ["interface", "bridge_port"])
def test_killed_and_restarted_agent_loses_no_packet(start_cluster, attachment):
    cluster = start_cluster()
    if attachment == "bridge_port":
        move_vm_to_bridge(cluster)
    flow = UdpFlow(cluster)
    pin_route_to_border(cluster)
    cluster.run_cli("dev", "pause", "controller-0")

    with flow.assert_lossless():
        cluster.run_cli("dev", "kill", "host-0")
        assert_connected(*TcpServer(cluster).open_pairs("vm-0"))
        cluster.run_cli("dev", "start", "host-0")
        wait_until(lambda: (cluster.log_directory / "host-0.log").read_text().count("started on") == 2)
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_fast_path_enabled"))


def test_program_of_a_dead_agent_answers_arp_and_refuses_what_it_cannot_open(start_cluster):
    cluster = start_cluster()
    flow = UdpFlow(cluster)
    pin_route_to_border(cluster)
    server = TcpServer(cluster)
    cluster.run_cli("dev", "pause", "controller-0")
    cluster.run_cli("dev", "kill", "host-0")

    cluster.run_in("vm-0", "ip", "neighbor", "flush", "all")
    wait_until(lambda: flow.count_open_directions() == 2)

    assert 0 < len(server.open_pairs("vm-0", 500)) < 500
    assert cluster.get_nodes()["host-0"]["state"] == "stopped"
    with cluster.create_socket("vm-0", socket.SOCK_DGRAM) as client, pytest.raises(ConnectionRefusedError):
        client.connect(("192.168.0.1", 53))
        client.send(b"request")
        client.recv(100)


def test_powered_off_host_forwards_nothing(start_cluster):
    cluster = start_cluster()
    flow = UdpFlow(cluster)
    cluster.run_cli("dev", "power-off", "host-0")
    assert flow.count_open_directions() == 0


def test_detach_stops_the_programs_of_a_stopped_agent(start_cluster):
    cluster = start_cluster()
    flow = UdpFlow(cluster)
    pin_route_to_border(cluster)
    process_directory = pathlib.Path("/proc", str(cluster.get_nodes()["host-0"]["pid"]))
    arguments, variables = ((process_directory / name).read_text().split("\0")[:-1] for name in ("cmdline", "environ"))
    command = ["env", *(variable for variable in variables if variable.startswith("BLOCKNAT_")), *arguments, "--detach"]
    assert cluster.run_in("host-0", *command, check=False).returncode == 1
    cluster.run_cli("dev", "kill", "host-0")
    assert flow.count_open_directions() == 2

    cluster.run_in("host-0", *command)

    assert flow.count_open_directions() == 0


@pytest.mark.parametrize("attachment", ["interface", "bridge_port"])
def test_reload_turns_the_fast_path_off_and_on_without_loss(start_cluster, tmp_path, attachment):
    config_path = tmp_path / "agent.conf"
    config_path.write_text("")
    cluster = start_cluster(f"--agent-argument=--config={config_path}")
    if attachment == "bridge_port":
        move_vm_to_bridge(cluster)
    flow = UdpFlow(cluster)
    pin_route_to_border(cluster)

    with flow.assert_lossless():
        for mode, packet_metric in (("off", "blocknat_agent_packets_total"), ("on", PACKETS)):
            config_path.write_text(f'fast-path = "{mode}"')
            cluster.run_cli("host", "reload", "host-0")
            assert cluster.get_metric("host-0", "blocknat_fast_path_enabled") == (mode == "on")
            initial_count = cluster.get_metric("host-0", packet_metric, direction="outbound")
            wait_until(lambda: cluster.get_metric("host-0", packet_metric, direction="outbound") > initial_count + 100)


def reload_with_bounding_set(start_cluster, directory, bounding_set):
    """Returns the result of a reload under `--fast-path on`, after which the fast path and a flow must continue."""
    for name in ("blocknat-controller", "blocknat-border", "blocknat-agent"):
        (directory / name).symlink_to(BINARY_DIRECTORY / name)
    cluster = start_cluster("--agent-argument=--fast-path=on", program=shutil.copy(BLOCKNAT, directory))
    flow = UdpFlow(cluster)
    agent_path = directory / "blocknat-agent"
    agent_path.unlink()
    agent_path.write_text(
        f'#!/bin/sh\nexec setpriv --bounding-set={bounding_set} {BINARY_DIRECTORY}/blocknat-agent "$@"\n')
    agent_path.chmod(0o755)

    result = cluster.run_cli("host", "reload", "host-0", check=False)

    assert cluster.get_metric("host-0", "blocknat_fast_path_enabled") == 1
    assert flow.count_open_directions() == 2
    return result


def test_reload_fails_if_a_required_fast_path_cannot_load(start_cluster, tmp_path):
    result = reload_with_bounding_set(start_cluster, tmp_path, "-bpf,-sys_admin")

    assert result.returncode == 1 and "--check exited" in result.stderr


def test_reload_with_a_required_fast_path_needs_no_sys_admin(start_cluster, tmp_path):
    result = reload_with_bounding_set(start_cluster, tmp_path, "-sys_admin")

    assert result.returncode == 0, result.stderr


def test_agent_discards_the_packets_that_were_queued_during_a_pause(start_cluster):
    cluster = start_cluster()
    flow = UdpFlow(cluster)
    cluster.run_cli("dev", "pause", "controller-0", "host-0")
    flow.client.sendto(bytes(2000), flow.server.getsockname())  # The fragments wait in the agent's socket.
    time.sleep(2.5)  # The stall must exceed 1 s after the agent's next deadline.

    cluster.run_cli("dev", "resume", "host-0")

    assert not receives_token(flow.server, bytes(100))


def test_fence_stops_the_flow_of_a_paused_agent(start_cluster):
    cluster = start_cluster(udp_timeout="4s")
    flow = UdpFlow(cluster)
    cluster.run_cli("dev", "pause", "host-0")
    assert flow.count_open_directions() == 2

    def is_quarantined():
        flow.client.sendto(b"keeps the flow installed", flow.server.getsockname())
        return list_lease_ids(cluster, "host-0", "quarantined")

    with Underlay(cluster).drop_kernel_echoes("host-0"):
        wait_until(is_quarantined)

    initial_count = cluster.get_metric("border-0", "blocknat_border_drops_total", reason="lease_mismatch")
    assert flow.count_open_directions() == 0
    assert cluster.get_metric("border-0", "blocknat_border_drops_total", reason="lease_mismatch") > initial_count


def test_idle_flows_release_their_blocks_and_an_active_flow_keeps_its_port(start_cluster):
    cluster = start_cluster(udp_timeout="4s")
    flow = UdpFlow(cluster)
    clients = cluster.call_in("vm-0", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(400)])
    flow.server.settimeout(10)
    for client in clients:
        client.sendto(b"request", flow.server.getsockname())
        last_public_endpoint = flow.server.recvfrom(100)[1]
    assert len(list_lease_ids(cluster, "host-0")) >= 7

    def has_released_blocks():
        assert flow.count_open_directions() == 2
        return len(list_lease_ids(cluster, "host-0")) < 7

    wait_until(lambda: has_released_blocks() and cluster.get_metric("host-0", "blocknat_agent_live_flows") == 1,
               timeout=50)

    flow.server.sendto(b"late reply", last_public_endpoint)
    assert not receives_token(clients[-1], b"late reply")
