"""Moves under faults. BLOCKNAT_AUDIT=extended runs every combination of a packet path, node, fault and step."""

import contextlib
import itertools
import json
import os
import socket
import time

import pytest

from audit.underlay import Underlay
from dev_cluster import wait_until
from migrating_guests import PACKET_PATHS, RECORD_METRIC, GuestFlows, assert_reset
from tcp_pairs import SERVER_ADDRESS, assert_connected

TARGETS = ["source", "destination", "leader", "border"]
FAULTS = ["kill", "pause", "cut-off"]
# The fault starts before this step. The last three are those of an announced move.
STEPS = ["unannounced", "switch", "declaration", "transfer"]
FAULT_SECONDS = 0.5
PACKET_METRIC = "blocknat_agent_migration_packets_total"
IS_EXTENDED = os.environ.get("BLOCKNAT_AUDIT") == "extended"
for_packet_paths = pytest.mark.parametrize("packet_path", PACKET_PATHS if IS_EXTENDED else ["user-space"])


def list_cases():
    if IS_EXTENDED:
        return itertools.product(PACKET_PATHS, TARGETS, FAULTS, STEPS)
    return [("kernel", "source", "kill", "declaration"), ("kernel", "source", "pause", "switch"),
            ("kernel", "destination", "kill", "declaration"), ("kernel", "destination", "cut-off", "unannounced"),
            ("kernel", "leader", "kill", "transfer"), ("kernel", "border", "pause", "declaration"),
            ("user-space", "source", "kill", "unannounced"), ("user-space", "destination", "kill", "transfer")]


@contextlib.contextmanager
def inject_fault(cluster, node, fault):
    if fault == "cut-off":
        with Underlay(cluster).partition_node(node, cluster.get_nodes(), "both"):
            yield
    else:
        cluster.run_cli("dev", fault, node)
        yield
        cluster.run_cli("dev", "start" if fault == "kill" else "resume", node)


def assert_failure_is_reported(result, guest):
    assert result.returncode != 0
    assert f"flows did not move:\n  vm {guest.name} from host-0 to host-1: the source" in result.stderr


def find_leader(cluster):
    def query_leader():
        status = json.loads(cluster.run_cli("status", "-o", "json", check=False).stdout or "{}")
        return not status.get("alerts") and status.get("leader")

    return wait_until(query_leader, timeout=60)


@pytest.fixture(scope="module")
def guest_flows(region):
    """The same flows must survive every case. The neighbors' must too."""
    guest = region.add_guest(hosts=region.hosts[:2])
    neighbors = [region.add_guest(host, hosts=[host]) for host in region.hosts[:2]]
    return guest, [GuestFlows(member) for member in (guest, *neighbors)]


@pytest.mark.parametrize("region, target, fault, step", list_cases(), indirect=["region"], scope="module")
def test_flows_survive_a_brief_fault_at_each_step(region, guest_flows, target, fault, step):
    cluster, (guest, all_flows) = region.cluster, guest_flows
    source = guest.host
    destination = "host-1" if source == "host-0" else "host-0"
    leader = find_leader(cluster)
    node = {"source": source, "destination": destination, "leader": leader, "border": "border-0"}[target]
    all_flows[0].tcp_pairs += guest.open_tcp_pairs()

    with contextlib.ExitStack() as stack:
        def start_fault(*steps):
            if step in steps:
                stack.enter_context(inject_fault(cluster, node, fault))

        if step != "unannounced":
            guest.announce_host(destination)
        start_fault("unannounced", "switch")
        guest.switch_host(destination)
        if step in ("declaration", "transfer"):
            wait_until(all_flows[0].datagram_flows[0].passes_both)
        start_fault("declaration")
        # Without a leader, the declaration is repeated after the fault.
        declaration = stack.enter_context(guest.start_migration(destination))
        if step == "transfer":
            declaration.wait()
        start_fault("transfer")
        time.sleep(FAULT_SECONDS)
        declaration.kill()
    wait_until(lambda: guest.migrate(destination, "--wait", check=False).returncode == 0, timeout=60)

    for flows in all_flows:
        flows.assert_kept()


@for_packet_paths
@pytest.mark.parametrize("fault", ["power-off", "cut-off"])
def test_flows_end_with_resets_if_the_source_is_lost_before_its_seal(create_region, packet_path, fault):
    region = create_region(packet_path, host_count=2, controller_count=1, settings={"host_timeout": "8s"})
    cluster, announced, unannounced = region.cluster, region.add_guest(), region.add_guest()
    tcp_pairs = announced.open_tcp_pairs() + unannounced.open_tcp_pairs()
    (idle_reader, _), (writer, _) = tcp_pairs
    announced.announce_host("host-1")
    wait_until(lambda: cluster.get_metric("host-1", RECORD_METRIC, event="received"))

    with contextlib.ExitStack() as stack:
        if fault == "cut-off":
            stack.enter_context(inject_fault(cluster, "host-0", fault))
        else:
            cluster.run_cli("dev", fault, "host-0")
        for guest in announced, unannounced:
            guest.switch_host("host-1")
            guest.migrate("host-1")
        # It finds no VM left, like a request that the CLI has repeated.
        repetition = cluster.run_cli("host", "migrate", "host-0", "--to", "host-1", "--wait", check=False)

        for guest in announced, unannounced:
            assert repetition.returncode != 0 and f"vm {guest.name} from host-0 to host-1" in repetition.stderr
        assert_reset(idle_reader)
        writer.sendall(b"x")
        assert_reset(writer)
        assert cluster.get_metric("host-1", "blocknat_agent_migrations_total", result="failed") == 2
        for guest in announced, unannounced:
            assert_failure_is_reported(guest.migrate("host-1", "--wait", check=False), guest)
            assert_connected(guest.open_tcp_pairs()[0])
        for _, server in tcp_pairs:
            server.sendall(b"x")
        for _, server in tcp_pairs:
            assert_reset(server, timeout=120)


def test_move_without_tcp_between_the_agents_is_reported_and_resets_both_ends(create_region):
    region = create_region("user-space", host_count=2, controller_count=1, settings={"host_timeout": "8s"})
    cluster, announced, declared = region.cluster, region.add_guest(), region.add_guest(has_guest_id=True)
    [kept_pair], [(client, server)] = announced.open_tcp_pairs(), declared.open_tcp_pairs()
    underlay = Underlay(cluster)

    with underlay.drop_packets("agents", [f"{match} ip protocol tcp"
                                          for match in underlay.build_matches("host-0", ["host-1"], "both")]):
        announcement = cluster.run_cli("vm", "announce-migration", announced.name, "--host", "host-1", "--wait",
                                       check=False)
        declared.switch_host("host-1")
        declaration = declared.declare_host("host-1", "--wait", check=False)

    assert_failure_is_reported(announcement, announced)
    assert_connected(kept_pair)
    assert_failure_is_reported(declaration, declared)
    assert_reset(server)
    client.sendall(b"x")
    assert_reset(client)
    [failure] = cluster.get_json("get", "vms", declared.name)["status"]["failed_moves"]
    assert "does not answer over TCP" in failure["reason"]
    declared.declare_host("host-1", "--wait")
    announced.switch_host("host-1")
    announced.migrate("host-1", "--wait")
    assert_connected(kept_pair)


@pytest.mark.parametrize("lost_host", ["host-0", "host-1"], ids=["source", "destination"])
def test_log_gets_the_long_hold_of_a_stream_that_began_after_the_switch(create_region, lost_host):
    region = create_region("user-space", host_count=2, controller_count=1)
    cluster, guest = region.cluster, region.add_guest()
    guest.announce_host("host-1")
    guest.switch_host("host-1")
    guest.wait_for_switch()

    with Underlay(cluster).partition_node("controller-0", region.hosts, "both"):
        flow = guest.open_udp_flow()
        wait_until(lambda: flow.passes_reply() and cluster.get_metric("host-1", "blocknat_agent_long_holds_total"))
        cluster.run_cli("dev", "power-off", lost_host)
        cluster.run_cli("dev", "start", lost_host)
        survivor = "host-1" if lost_host == "host-0" else "host-0"
        cluster.run_cli("dev", "pause", survivor)
    wait_until(lambda: not guest.list_moves(), timeout=60, description="the end of the move")
    cluster.run_cli("dev", "resume", survivor)

    wait_until(lambda: cluster.get_metric("controller-0", "blocknat_controller_long_holds"), timeout=60)


def switch_without_controllers(create_region, packet_path):
    region = create_region(packet_path, host_count=2, controller_count=1)
    guest = region.add_guest()
    flows = GuestFlows(guest)
    guest.announce_host("host-1")
    region.cluster.run_cli("dev", "kill", "controller-0")
    guest.switch_host("host-1")
    return region, guest, flows


@for_packet_paths
def test_announced_flows_continue_through_the_source_while_the_controllers_are_down(create_region, packet_path):
    region, guest, flows = switch_without_controllers(create_region, packet_path)
    cluster = region.cluster

    flows.assert_kept()
    assert cluster.get_metric("host-0", PACKET_METRIC, event="relayed") > 0
    # New connections use the ports that have come along, and the others are refused.
    with cluster.create_socket("internet") as listener:
        listener.bind((SERVER_ADDRESS, 0))
        listener.listen(1000)
        clients = []
        with pytest.raises(ConnectionRefusedError):
            guest.namespace.call(lambda: clients.extend(
                socket.create_connection(listener.getsockname(), timeout=10) for _ in range(1000)))
        assert clients
    for host in region.hosts:
        cluster.run_cli("dev", "kill", host)
        cluster.run_cli("dev", "start", host)
    flows.assert_kept()
    cluster.run_cli("dev", "start", "controller-0")
    wait_until(lambda: guest.migrate("host-1", "--wait", check=False).returncode == 0)
    cluster.run_cli("dev", "power-off", "host-0")
    flows.assert_kept()


@for_packet_paths
def test_guest_that_returns_while_the_controllers_are_down_is_refused_and_later_served(create_region, packet_path):
    region, guest, flows = switch_without_controllers(create_region, packet_path)
    cluster = region.cluster
    flows.assert_kept()

    guest.switch_host("host-0")

    with pytest.raises(ConnectionRefusedError):
        guest.open_tcp_pairs()
    writer, _ = flows.tcp_pairs.pop()
    writer.sendall(b"x")
    assert_reset(writer)
    cluster.run_cli("dev", "start", "controller-0")
    find_leader(cluster)
    wait_until(lambda: not guest.list_moves())
    flows.assert_kept()
    assert_connected(guest.open_tcp_pairs()[0])


@for_packet_paths
def test_source_relays_and_is_awaited_while_a_border_lacks_the_transfer(create_region, packet_path):
    region = create_region(packet_path, host_count=2, controller_count=1)
    cluster, guest = region.cluster, region.add_guest()
    udp_flows = [guest.open_udp_flow() for _ in range(16)]
    [uplink] = json.loads(cluster.run_in("border-0", "ip", "-json", "-4", "address", "show", "uplink").stdout)
    # This route keeps the replies on the border when the router withdraws it.
    cluster.run_in("router", "ip", "route", "add", udp_flows[0].public_endpoint[0], "via",
                   uplink["addr_info"][0]["local"])
    underlay = Underlay(cluster)
    matches = underlay.build_matches("border-0", ["controller-0", "border-1"], "in")

    with underlay.drop_packets("lagging", [f"{match} ip protocol tcp ip length > 60" for match in matches]):
        guest.switch_host("host-1")
        guest.migrate("host-1")
        wait_until(lambda: [move["phase"] for move in guest.list_moves()] == ["transferred"])
        initial_count = cluster.get_metric("host-0", PACKET_METRIC, event="relayed")
        for flow in udp_flows:
            wait_until(flow.passes_reply)
        assert cluster.get_metric("host-0", PACKET_METRIC, event="relayed") > initial_count
    guest.migrate("host-1", "--wait")
    assert guest.list_moves() == []
