"""Port allocation, limits and reuse."""

import itertools
import os
import select
import signal
import socket
import time

import pytest

from dev_cluster import wait_until
from endpoints import REGION_PATH, SERVER_ADDRESS, Endpoints, exchange_datagram, exchange_segment

UDP = socket.SOCK_DGRAM
WHOLE_ADDRESS_MANIFEST = """
gateways: [{name: whole, tenant: acme, addresses: [203.0.113.9], block_size: 1024, min_ports_per_vm: 64512}]
vms: [{name: whole, gateway: whole, host: %s, address: 10.0.0.5, interface: vnet9}]
"""


def list_lease_holders(cluster, gateway_name):
    return [lease["host"] for lease in cluster.get_json("get", "leases")["leases"] if lease["gateway"] == gateway_name]


def count_leases(cluster, gateway_name):
    return len(list_lease_holders(cluster, gateway_name))


def wait_until_connected(cluster, vm_name):
    wait_until(lambda: cluster.run_in(vm_name, "ping", "-c1", "-W1", SERVER_ADDRESS, check=False).returncode == 0)


def test_every_syn_past_the_vm_limit_is_refused_and_counted(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    server = endpoints.create_server()
    connections = [(client, endpoints.connect(client, server)) for client in endpoints.create_sockets("limited", 64)]

    for client in endpoints.create_sockets("limited", 200):
        with pytest.raises(ConnectionRefusedError):
            client.connect(server.getsockname())

    assert cluster.get_kernel_counter("limited", "TcpExtTCPSynRetrans") == 0
    assert cluster.get_json("diagnose", "vm", "limited")["usage"]["refusals"] == {"vm_port_limit": 200}
    for client, accepted in connections:
        exchange_segment(client, accepted)


def test_step_from_idle_loses_no_syn_and_blocks_return(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    server = endpoints.create_server()
    idle_lease_count = count_leases(cluster, "short")
    clients = endpoints.create_sockets("short", 1000)
    start_time = time.monotonic()
    for index, client in enumerate(clients):
        time.sleep(max(0, start_time + index / 500 - time.monotonic()))
        client.setblocking(False)
        client.connect_ex(server.getsockname())
    accepted_sockets = [server.accept()[0] for _ in clients]

    assert cluster.get_kernel_counter("short", "TcpExtTCPSynRetrans") == 0
    assert count_leases(cluster, "short") >= 1000 / 64
    endpoints.close()  # The clients close first: a block stays leased while a server has its tuples in TIME_WAIT.
    for accepted in accepted_sockets:
        with accepted:
            assert accepted.recv(1) == b""
    wait_until(lambda: count_leases(cluster, "short") <= idle_lease_count, 45, "release of the idle blocks")


def test_sockets_that_share_a_public_port_can_reach_one_destination(endpoints):
    sockets_by_endpoint = {}
    # A VM shares no port until it has several hundred flows.
    servers = [endpoints.create_server(UDP) for _ in range(8)]
    for client, server in itertools.product(endpoints.create_sockets("other-tenant", 300, UDP), servers):
        public_endpoint = exchange_datagram(client, server)
        other_client = sockets_by_endpoint.setdefault(public_endpoint, client)
        if other_client is not client:
            break
    assert other_client is not client, "no public port was shared between destinations"

    server = endpoints.create_server(UDP)
    assert exchange_datagram(client, server) != exchange_datagram(other_client, server)


def test_half_closed_tuple_is_not_given_to_another_vm(private_endpoints):
    endpoints = private_endpoints
    server = endpoints.create_server()
    client = endpoints.create_socket("short")
    neighbors = endpoints.create_sockets("short-neighbor", 600)
    accepted = endpoints.connect(client, server)
    accepted.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b""
    time.sleep(2)  # Twice the reuse delay.

    assert accepted.getpeername() not in {endpoints.connect(other, server).getpeername() for other in neighbors}
    client.sendall(b"late")
    assert accepted.recv(10) == b"late"


def test_back_to_back_datagrams_wait_for_one_grant_and_share_one_mapping(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    server = endpoints.create_server(UDP)
    clients = endpoints.create_sockets("other-tenant", 200, UDP)
    wait_until_connected(cluster, "other-tenant")  # Without an ARP entry, the VM itself queues only 256 packets.
    controller_pids = [node["pid"] for name, node in cluster.get_nodes().items() if name.startswith("controller")]
    for pid in controller_pids:
        os.kill(pid, signal.SIGSTOP)
    for index, client in enumerate(clients):
        for payload in bytes([index, 0]), bytes([index, 1]):
            client.sendto(payload, server.getsockname())
    time.sleep(0.02)
    for pid in controller_pids:
        os.kill(pid, signal.SIGCONT)

    sources = dict(server.recvfrom(10) for _ in range(2 * len(clients)))
    assert all(sources[bytes([index, 0])] == sources[bytes([index, 1])] for index in range(len(clients)))
    assert len(set(sources.values())) == len(clients)
    assert cluster.get_metric("host-0", "blocknat_agent_grant_waits_total") > 0


def test_full_flow_table_keeps_old_flows_and_refuses_new_ones(create_cluster, region_arguments):
    cluster = create_cluster().start(*region_arguments, "--agent-argument=--max-flows=1000")
    with Endpoints(cluster) as endpoints:
        server = endpoints.create_server()
        connections = []
        with pytest.raises(ConnectionRefusedError):
            for client in endpoints.create_sockets("client", 1001):
                connections.append((client, endpoints.connect(client, server)))

        assert len(connections) > 64
        for client, accepted in connections:
            exchange_segment(client, accepted)
        exchange_segment(*endpoints.open_connection("neighbor"))


def test_new_vm_with_the_address_of_a_deleted_vm_gets_none_of_its_replies(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    server = endpoints.create_server(UDP)
    client = endpoints.create_socket("client", UDP)
    deleted_endpoint = exchange_datagram(client, server)

    # The namespace outlives its VM, so the new VM has the same address, interface and socket.
    cluster.run_cli("delete", "vms", "client", "--wait")
    wait_until(lambda: not cluster.run_in("client", "ip", "route").stdout)
    cluster.run_cli("apply", "-f", REGION_PATH, "--wait")
    wait_until_connected(cluster, "client")

    assert exchange_datagram(client, server) != deleted_endpoint
    server.sendto(b"reply to the deleted VM", deleted_endpoint)
    assert select.select([client], [], [], 1)[0] == []


def test_blocks_change_hosts_while_a_border_is_cut_off(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster

    def is_routed():
        return "border0" in cluster.run_in("router", "ip", "route", "show", "default").stdout

    def lease_whole_address(host_name):
        cluster.run_cli("apply", "-f", "-", "--wait", input=WHOLE_ADDRESS_MANIFEST % host_name)
        wait_until(lambda: list_lease_holders(cluster, "whole") == [host_name] * 63)

    lease_whole_address("host-0")
    cluster.run_in("border-0", "ip", "link", "set", "eth0", "down")
    wait_until(lambda: not is_routed())
    lease_whole_address("host-1")
    wait_until_connected(cluster, "whole")
    server = endpoints.create_server()
    connections = [(client, endpoints.connect(client, server)) for client in endpoints.create_sockets("whole", 100)]

    cluster.run_in("border-0", "ip", "link", "set", "eth0", "up")
    wait_until(is_routed)
    for client, accepted in connections:
        exchange_segment(client, accepted)


def test_borders_restart_without_a_lease_change(private_endpoints):
    endpoints, cluster = private_endpoints, private_endpoints.cluster
    connection = endpoints.open_connection("client")
    leases = cluster.get_json("get", "leases")["leases"]
    for command in "kill", "start":
        for index in range(3):
            cluster.run_cli("dev", command, f"border-{index}")

    exchange_segment(*connection)
    assert cluster.get_json("get", "leases")["leases"] == leases
