"""A border that loses the path to one host relays that host's replies through another border."""

import select
import socket
import time

import pytest

from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug

SERVER = ("198.51.100.1", 7000)
BORDER_COUNT = 8
FLOW_COUNT = 100


def count_answered_flows(clients, server):
    """Sends a request on each flow, and returns how many replies arrive within 200 ms."""
    payload = str(time.monotonic()).encode()
    for client in clients:
        client.sendto(payload, SERVER)
    unanswered = set(clients)
    deadline = time.monotonic() + 0.2
    while unanswered and (timeout := deadline - time.monotonic()) > 0:
        for readable in select.select([server, *unanswered], [], [], timeout)[0]:
            if readable is server:
                server.sendto(*server.recvfrom(64))
            elif readable.recv(64) == payload:
                unanswered.remove(readable)
    return len(clients) - len(unanswered)


@pytest.mark.parametrize("fast_path", ["auto", "off"])
def test_replies_are_relayed_until_the_path_is_repaired(create_cluster, fast_path):
    cluster = create_cluster().start("--hosts", 5, "--borders", BORDER_COUNT,
                                     f"--agent-argument=--fast-path={fast_path}",
                                     f"--border-argument=--fast-path={fast_path}")
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    clients = cluster.call_in("vm-0", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(FLOW_COUNT)])
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)
    neighbor = (cluster.get_nodes()["host-0"]["address"], "dev", "eth0")

    # No station has this MAC address, so both packet paths of the border lose their frames silently.
    cluster.run_in("border-0", "ip", "neighbor", "replace", *neighbor, "lladdr", "02:00:00:00:00:01")
    fault_time = time.monotonic()
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_relayed_hosts") == 1, timeout=5)
    print(f"the relay for an idle host starts {time.monotonic() - fault_time:.2f} s after the fault")

    def are_all_replies_relayed():
        return count_answered_flows(clients, server) == FLOW_COUNT and any(
            cluster.get_metric(f"border-{index}", "blocknat_border_relayed_packets_total")
            for index in range(1, BORDER_COUNT))

    wait_until(are_all_replies_relayed, timeout=fault_time + 5 - time.monotonic())
    assert cluster.get_metric("border-0", "blocknat_border_relayed_hosts") == 1
    assert cluster.get_metric("border-0", "blocknat_border_condition", condition="healthy") == 1

    cluster.run_in("border-0", "ip", "neighbor", "delete", *neighbor)
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_relayed_hosts") == 0)
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)


@mark_known_bug("N185", "only an agent renews a relay")
def test_relay_outlasts_the_agent_of_its_host(create_cluster):
    cluster = create_cluster().start("--hosts", 5, "--agent-argument=--fast-path=on")
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    clients = cluster.call_in("vm-0", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(FLOW_COUNT)])
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)
    cluster.run_in("border-0", "ip", "neighbor", "replace", cluster.get_nodes()["host-0"]["address"], "dev", "eth0",
                   "lladdr", "02:00:00:00:00:01")
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_relayed_hosts") == 1)
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)

    cluster.run_cli("dev", "kill", "host-0")

    # A relay ends 3 s after the last request.
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        assert_fixed(cluster.get_metric("border-0", "blocknat_border_relayed_hosts") == 1, "the relay has ended")
        time.sleep(0.1)
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)
