"""The flow table outlives the agent, and a VM gets a connection or a refusal whatever was restarted."""

import contextlib
import socket

import pytest

from datagram_flows import DatagramFlow, expect_no_loss, repeat_in_background
from dev_cluster import wait_until
from flow_region import (PORTS_PER_ADDRESS, declare_gateway, declare_vm, get_usage, list_leases, reload_agent,
                         wait_until_connected, wait_until_healthy)
from socket_load import DNS_PORT, Load
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_connected

VM_NAMES = ["web", "blog"]


@pytest.fixture
def cluster(start_region):
    return start_region([declare_gateway(name, index, block_size=1024, min_ports_per_vm=4096)
                         for index, name in enumerate(VM_NAMES, 1)], [declare_vm(name, name) for name in VM_NAMES])


@pytest.mark.parametrize("has_controller", [True, False], ids=["controller-up", "controller-down"])
def test_killed_agent_ends_no_flow(cluster, fast_path_mode, has_controller):
    server = TcpServer(cluster)
    pairs = [pair for name in VM_NAMES for pair in server.open_pairs(name, 50)]
    datagram_flows = [DatagramFlow(cluster, name) for name in VM_NAMES]
    lease_ids = {lease["id"] for name in VM_NAMES for lease in list_leases(cluster, name)}
    if not has_controller:
        cluster.run_cli("dev", "kill", "controller-0")

    with contextlib.ExitStack() as stack:
        if fast_path_mode == "on":
            stack.enter_context(expect_no_loss(cluster, VM_NAMES, datagram_flows))
        else:
            stack.callback(Load(cluster, "web", "tcp", 200).process.terminate)
            stack.enter_context(repeat_in_background(datagram_flows[0].send_both_ways, 0.002))
        for _ in range(3):
            cluster.run_cli("dev", "kill", "host-0")
            if fast_path_mode == "on":
                pairs += server.open_pairs("web", 10)
                assert_connected(pairs[0])
            cluster.run_cli("dev", "start", "host-0")
            wait_until_connected(cluster, "web")  # Echo requests need the daemon.
            assert_connected(pairs[50][::-1])  # The server sends first, to a VM that may have been silent.
            pairs += server.open_pairs("blog", 10)
    if not has_controller:
        cluster.run_cli("dev", "start", "controller-0")
    wait_until_healthy(cluster)

    assert len(pairs) == (160 if fast_path_mode == "on" else 130), "a new connection was refused"
    for pair in pairs:
        assert_connected(pair[::-1])
    for flow in datagram_flows:
        flow.assert_connected()
    assert {lease["id"] for name in VM_NAMES for lease in list_leases(cluster, name)} >= lease_ids


def test_kernel_refuses_connections_beyond_the_ports_of_a_dead_agent(start_region, fast_path_mode):
    if fast_path_mode == "off":
        pytest.skip("only the kernel path runs without the agent")
    cluster = start_region([declare_gateway("web")], [declare_vm("web", "web")])
    server = TcpServer(cluster)
    cluster.run_cli("dev", "kill", "host-0")

    # open_pairs returns at a refusal, and raises an exception at a timeout.
    assert 64 <= len(server.open_pairs("web", 500)) < 500


def is_refused(cluster, socket_type):
    with cluster.create_socket("web", socket_type) as client:
        client.settimeout(0.3)
        try:
            client.connect((SERVER_ADDRESS, DNS_PORT))
            client.send(bytes(32))
            client.recv(32)
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
    return False


def test_rebooted_host_refuses_connections_while_the_controllers_are_down(cluster):
    cluster.run_cli("dev", "kill", "controller-0")
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "start", "host-0")

    wait_until(lambda: is_refused(cluster, socket.SOCK_STREAM), description="a reset")
    assert [Load(cluster, name, protocol, 500, 100).finish() for name in VM_NAMES
            for protocol in ("tcp", "udp")] == [{"refused": 100}] * 4
    cluster.run_cli("dev", "start", "controller-0")
    wait_until_connected(cluster, "web")


@pytest.mark.parametrize("fault", ["kill", "power-off"])
def test_vm_on_a_full_pool_has_its_floor_after_a_crash(start_region, fault):
    # The quarantine of 180 s is far longer than this test waits.
    cluster = start_region([declare_gateway("web", block_size=1024, min_ports_per_vm=PORTS_PER_ADDRESS)],
                           [declare_vm("web", "web")])
    cluster.run_cli("dev", fault, "host-0")
    cluster.run_cli("dev", "start", "host-0")

    wait_until_connected(cluster, "web")
    for protocol in "tcp", "udp":
        assert Load(cluster, "web", protocol, 500, 100).finish() == {"completed": 100}


@pytest.mark.exclusive
def test_reload_of_a_large_table_costs_no_vm_a_packet(cluster):
    flow_count = 100_000
    cluster.run_in("internet", "nft", "table ip silent { chain input { type filter hook input priority 0; "
                   "ip daddr 198.51.100.2 drop; }; }")
    clients = [cluster.create_socket("web", socket.SOCK_DGRAM) for _ in range(4)]

    def open_flows():
        """Repeats the first packets, some of which overflow the agent's socket."""
        for index in range(flow_count):
            clients[index % 4].sendto(b"", ("198.51.100.2", 1000 + index // 4))
            if index % 2000 == 0:
                wait_until_connected(cluster, "web")
        return get_usage(cluster, "web")["live_flows"] >= flow_count

    wait_until(open_flows, 60)
    with expect_no_loss(cluster, VM_NAMES, [DatagramFlow(cluster, name) for name in VM_NAMES]):
        for _ in range(2):
            reload_agent(cluster)

    assert get_usage(cluster, "web")["live_flows"] >= flow_count


def test_vm_counters_are_exact_across_restarts(cluster, fast_path_mode):
    def get_counters(vm_name):
        usage = get_usage(cluster, vm_name)
        return [usage[name] for name in ("created_flows", "outbound_packets", "outbound_bytes", "inbound_packets",
                                         "inbound_bytes")]

    def exchange_datagrams():
        flow = DatagramFlow(cluster, "web")
        for _ in range(100):
            flow.send_both_ways(bytes(72))
        flow.assert_no_loss()

    initial_counters, neighbor_counters = get_counters("web"), get_counters("blog")
    exchange_datagrams()
    reload_agent(cluster)
    exchange_datagrams()
    cluster.run_cli("dev", "kill", "host-0")
    if fast_path_mode == "on":
        exchange_datagrams()
    cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: cluster.run_cli("diagnose", "vm", "web", "-o", "json", check=False).stdout.count("live_flows"))
    wait_until_healthy(cluster)
    if fast_path_mode == "off":
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths") == 2, description="two attached VMs")
        exchange_datagrams()

    # Each flow has an empty first datagram of 28 bytes, and 100 of 100 bytes in each direction.
    expected_increments = [3 * count for count in (1, 101, 10_028, 100, 10_000)]
    assert [count - initial for count, initial in zip(get_counters("web"), initial_counters)] == expected_increments
    assert get_counters("blog") == neighbor_counters
