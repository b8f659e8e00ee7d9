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


@mark_known_bug("N197", "only an agent detects a failed path from its host to a border")
def test_requests_avoid_a_border_that_a_host_without_its_agent_cannot_reach(create_cluster):
    cluster = create_cluster().start("--agent-argument=--fast-path=on")
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(SERVER)
    clients = cluster.call_in("vm-0", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(FLOW_COUNT)])
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT
               and cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound"))
    addresses = {name: node["address"] for name, node in cluster.get_nodes().items()}
    cluster.run_cli("dev", "kill", "host-0")
    wait_until(lambda: count_answered_flows(clients, server) == FLOW_COUNT)

    # The host uses at least one of the borders.
    for border_name in ["border-0", "border-1", "border-2"]:
        cluster.run_in("underlay", "nft", f"""table bridge cut {{ chain drops {{ type filter hook forward priority 0;
            ip saddr {addresses["host-0"]} ip daddr {addresses[border_name]} drop; }}; }}""")
        cut_time = last_loss_time = time.monotonic()
        # A false notice after a stall diverts the requests too, but for at most 5 s.
        while time.monotonic() < last_loss_time + 6:
            if (answered_count := count_answered_flows(clients, server)) < FLOW_COUNT:
                last_loss_time = time.monotonic()
                assert_fixed(last_loss_time < cut_time + 3, f"answered_count={answered_count} without {border_name}")
            time.sleep(0.1)
        cluster.run_in("underlay", "nft", "delete", "table", "bridge", "cut")
