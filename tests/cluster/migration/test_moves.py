"""A VM's flows follow it to another host, on every packet path."""

import concurrent.futures
import os
import socket

import pytest

from api_session import ApiSession
from attachments import UdpFlow, receive_token
from audit.underlay import Underlay
from dev_cluster import wait_until
from migrating_guests import RECORD_METRIC, GuestFlows, assert_reset
from tcp_pairs import SERVER_ADDRESS, assert_connected


def list_blocks(cluster, host):
    return {(lease["address"], lease["first_port"]): lease["id"]
            for lease in cluster.get_json("get", "leases", "--host", host)["leases"] if lease["state"] == "leased"}


def wait_for_fast_path(region, host, flow):
    def count_replies():
        return region.cluster.get_metric(host, "blocknat_fast_path_packets_total", direction="inbound")

    def has_counted_reply():
        initial_count = count_replies()
        return flow.passes_reply() and count_replies() > initial_count

    if region.packet_path == "kernel":
        wait_until(has_counted_reply)


@pytest.mark.parametrize("is_announced", [False, True], ids=["unannounced", "announced"])
def test_flows_and_blocks_follow_the_guest_and_reach_no_other(region, is_announced):
    cluster, guest = region.cluster, region.add_guest()
    flows = GuestFlows(guest)
    udp_flow = flows.datagram_flows[0]
    # Each has the guest's gateway, address and port.
    neighbor_sockets = [region.add_guest(host, hosts=[host]).create_socket(socket.SOCK_DGRAM)
                        for host in ("host-0", "host-1")]
    for neighbor_socket in neighbor_sockets:
        neighbor_socket.bind(("", udp_flow.client.getsockname()[1]))
        neighbor_socket.sendto(b"open", udp_flow.server.getsockname())
    address, port = udp_flow.public_endpoint
    block = (address, port // 64 * 64)
    old_lease_id = list_blocks(cluster, "host-0")[block]

    if is_announced:
        guest.announce_host("host-1")
        flows.assert_kept()
        assert guest.list_moves() == [{"source": "host-0", "destination": "host-1", "phase": "announced"}]
    guest.switch_host("host-1")
    if is_announced:
        flows.assert_kept()
        guest.wait_for_switch()
        assert cluster.get_json("get", "vms", guest.name)["status"]["stale"]
        for command in ["flows", guest.name], ["diagnose", "vm", guest.name]:
            assert "runs on host host-1" in cluster.run_cli(*command, "-o", "json", check=False).stdout
    guest.migrate("host-1", "--wait")

    assert guest.list_moves() == []
    assert list_blocks(cluster, "host-1")[block] > old_lease_id
    cluster.run_cli("dev", "power-off", "host-0")
    flows.assert_kept()
    cluster.run_cli("dev", "start", "host-0")
    wait_for_fast_path(region, "host-1", udp_flow)
    assert guest.open_udp_flow().public_endpoint[0] == address
    [lease] = cluster.get_json("lookup", f"{address}:{port}")["leases"]
    assert [vm["name"] for vm in lease["candidate_vms"]] == [guest.name]
    for neighbor_socket in neighbor_sockets:
        neighbor_socket.setblocking(False)
        with pytest.raises(BlockingIOError):
            neighbor_socket.recv(100)


def test_change_of_host_with_a_guest_id_moves_the_flows(region):
    guest = region.add_guest(has_guest_id=True)
    flows = GuestFlows(guest)
    guest.switch_host("host-1")

    guest.declare_host("host-1", "--wait")

    assert guest.list_moves() == []
    flows.assert_kept()


def test_change_of_host_without_a_guest_id_resets_both_ends(region):
    guest = region.add_guest()
    [(client, server)] = guest.open_tcp_pairs()
    guest.switch_host("host-1")

    guest.declare_host("host-1", "--wait", "--yes")

    assert_reset(server)
    assert_reset(client)


@pytest.mark.parametrize("is_announced", [False, True], ids=["unannounced", "announced"])
def test_guest_with_another_mac_address_gets_nothing_of_a_migrated_vm(region, is_announced):
    guest = region.add_guest()
    flow, [(_, server)] = guest.open_udp_flow(), guest.open_tcp_pairs()
    if is_announced:
        guest.announce_host("host-1")
    # The sockets remain, so they would take the predecessor's replies.
    guest.switch.run_script("bridge link set dev host-0 state 0")
    guest.namespace.run_script("ip link set eth0 address 52:54:00:00:00:02")
    guest.switch_host("host-1")
    if is_announced:
        assert not flow.passes_reply()
        assert [move["phase"] for move in guest.list_moves()] == ["announced"]

    guest.migrate("host-1", "--wait")

    guest.open_udp_flow()
    assert_reset(server)
    assert not any(flow.passes_reply(0.05) for _ in range(5))


def test_download_stays_intact_through_moves_that_overlap(region):
    guest = region.add_guest()
    flows = GuestFlows(guest)
    [(client, server)] = guest.open_tcp_pairs()
    client.settimeout(30)
    server.settimeout(30)
    api = ApiSession(region.cluster)
    for hosts in [["host-1", "host-2"], ["host-0", "host-2", "host-1"]]:
        data = os.urandom(4 << 20)
        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            executor.submit(server.sendall, data)
            received = client.recv(1)
            # While the first source is paused, no move can end.
            source = guest.host
            region.cluster.run_cli("dev", "pause", source)
            for host in hosts:
                api.send_request("POST", f"/v1/vms/{guest.name}/migrate?host={host}")
            assert len(api.get(f"/v1/vms/{guest.name}")["status"]["moves"]) == len(hosts)
            guest.switch_host(hosts[-1])
            region.cluster.run_cli("dev", "resume", source)
            assert received + client.makefile("rb").read(len(data) - 1) == data
        guest.migrate(hosts[-1], "--wait")
        flows.assert_kept()


def test_cancelled_announcement_leaves_the_flows_on_the_source(region):
    guest = region.add_guest()
    flows = GuestFlows(guest)
    initial_count = region.cluster.get_metric("host-1", RECORD_METRIC, event="received")
    guest.announce_host("host-1")
    wait_until(lambda: region.cluster.get_metric(
        "host-1", RECORD_METRIC, event="received") >= initial_count + 5)

    region.cluster.run_cli("vm", "cancel-migration", guest.name, "--wait")

    assert guest.list_moves() == []
    flows.assert_kept()


@pytest.mark.parametrize("second_step", ["return", "cancel", "declare", "announce"])
def test_flows_follow_a_guest_that_leaves_its_destination_before_the_declaration(region, second_step):
    guest = region.add_guest()
    flows = GuestFlows(guest)
    guest.announce_host("host-1")
    guest.switch_host("host-1")
    flows.assert_kept()
    guest.wait_for_switch()
    final_host = "host-0" if second_step in ("return", "cancel") else "host-2"

    if second_step == "announce":
        guest.announce_host(final_host)
    guest.switch_host(final_host)
    if second_step == "return":
        assert_connected(flows.tcp_pairs[0])
    elif second_step == "cancel":
        region.cluster.run_cli("vm", "cancel-migration", guest.name)
    else:
        guest.migrate(final_host)

    wait_until(lambda: not guest.list_moves())
    flows.assert_kept()
    wait_for_fast_path(region, final_host, flows.datagram_flows[0])


@pytest.mark.parametrize("is_announced_again", [False, True])
def test_flows_survive_a_cancellation_and_a_declaration_before_the_log_has_the_seal(region, is_announced_again):
    cluster, guest = region.cluster, region.add_guest()
    flows = GuestFlows(guest)
    guest.announce_host("host-1")

    with Underlay(cluster).partition_node("host-0", [f"controller-{index}" for index in range(3)], "both"):
        guest.switch_host("host-1")
        flows.assert_kept()
        cluster.run_cli("vm", "cancel-migration", guest.name)
        wait_until(lambda: not flows.datagram_flows[0].passes_reply(), description="the closing of the interface")
        if is_announced_again:
            guest.announce_host("host-1", wait=False)
            flows.assert_kept()
        guest.migrate("host-1")

    wait_until(lambda: not guest.list_moves())
    flows.assert_kept()
    wait_for_fast_path(region, "host-1", flows.datagram_flows[0])


@pytest.mark.parametrize("second_step", ["cancel", "declare", "announce"])
def test_flows_survive_a_change_of_the_move_before_the_log_has_the_seal(region, second_step):
    cluster, guest = region.cluster, region.add_guest()
    flows = GuestFlows(guest)
    guest.announce_host("host-1")
    final_host = "host-0" if second_step == "cancel" else "host-2"

    with Underlay(cluster).partition_node("host-0", [f"controller-{index}" for index in range(3)], "both"):
        guest.switch_host("host-1")
        flows.assert_kept()
        assert [move["phase"] for move in guest.list_moves()] == ["announced"]
        guest.switch_host(final_host)
        if second_step == "cancel":
            cluster.run_cli("vm", "cancel-migration", guest.name)
        elif second_step == "announce":
            guest.announce_host(final_host, wait=False)
        else:
            guest.migrate(final_host)
        assert guest.list_moves()[0]["phase"] == "cancelled"

    wait_until(lambda: all(move["phase"] in ("announced", "switched") for move in guest.list_moves()))
    flows.assert_kept()
    guest.migrate(final_host, "--wait")
    assert guest.list_moves() == []
    flows.assert_kept()


def test_flows_wait_for_the_move_of_a_guest_whose_interface_is_gone(region):
    guest = region.add_guest()
    flows = GuestFlows(guest)
    region.cluster.run_cli("vm", "allow-migration", guest.name, "--wait")
    unattached_count = region.cluster.get_metric("host-0", "blocknat_agent_unattached_vms")
    guest.switch_host("host-1")
    region.cluster.run_in("host-0", "ip", "link", "delete", guest.interface)
    wait_until(lambda: region.cluster.get_metric("host-0", "blocknat_agent_unattached_vms") > unattached_count)

    guest.migrate("host-1", "--wait")

    flows.assert_kept()


def test_socket_keeps_its_endpoint_independent_mapping(create_region):
    region = create_region("kernel", host_count=2, controller_count=1, mapping="endpoint_independent")
    guest = region.add_guest()
    flow = guest.open_udp_flow()

    guest.switch_host("host-1")
    guest.migrate("host-1", "--wait")

    new_flow = UdpFlow(region.cluster, flow.client)
    wait_until(new_flow.passes_both)
    assert new_flow.public_endpoint == flow.public_endpoint


def test_hypervisors_move_a_vm_only_with_the_consent_of_both_and_keep_its_suspension(create_region):
    region = create_region("user-space", controller_count=1)
    guest = region.add_guest()
    flow = guest.open_udp_flow()
    source, destination, other = (ApiSession(region.cluster, "hypervisor", host) for host in region.hosts)
    path, interface = f"/v1/vms/{guest.name}", guest.interface
    announcement = f"{path}/announce-migration?host=host-1&interface={interface}"

    destination.send_request("POST", announcement, expected_status=403)
    destination.send_request("POST", f"{path}/allow-migration", expected_status=403)
    source.send_request("POST", f"{path}/allow-migration")
    source.send_request("POST", announcement, expected_status=403)
    other.send_request("POST", announcement, expected_status=403)
    other.send_request("POST", f"{path}/migrate?host=host-2&interface=bn-guessed", expected_status=403)
    destination.send_request("POST", announcement)
    other.send_request("POST", f"{path}/migrate?host=host-2&interface={interface}", expected_status=403)
    other.send_request("POST", f"{path}/cancel-migration", expected_status=403)
    guest.switch_host("host-1")
    wait_until(flow.passes_reply)
    source.send_request("DELETE", path)  # The guest has left, so this completes the move.

    vm = destination.get(path)
    assert (vm["host"], vm["status"]["allows_migration"]) == ("host-1", False)
    wait_until(lambda: not guest.list_moves())
    wait_until(flow.passes_reply)
    destination.send_request("POST", f"{path}/allow-migration")
    region.cluster.run_cli("vm", "suspend", guest.name, "--yes", "--wait")
    other.send_request("POST", f"{path}/migrate?host=host-2&interface={interface}", expected_status=403)
    guest.switch_host("host-2")
    guest.migrate("host-2", "--wait")
    with pytest.raises(ConnectionRefusedError):
        guest.create_socket().connect((SERVER_ADDRESS, flow.server_port))
    flow.server.sendto(b"late", flow.public_endpoint)
    assert receive_token(flow.client, b"late", 0.3) is None
