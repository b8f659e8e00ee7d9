"""A guest that replaces another on a bridge or an interface gets none of its replies (P1)."""

import os
import signal
import socket

import pytest

from attachments import UdpFlow, declare_vm, receive_token, run_ip_commands
from dev_cluster import wait_until
from guests import FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, set_agent_state, wait_for_fast_path
from network_namespace import NetworkNamespace
from replaced_guests import count_attachments, declare_own_tap, delay_interface_passes, get_guests_path, on_one_path


def list_bridge_entries(cluster):
    return cluster.run_in("host-0", "bridge", "fdb", "show", "br", "br0").stdout


def expire_bridge_entries(cluster):
    run_ip_commands(cluster, "host-0", "link set br0 type bridge ageing_time 1")
    wait_until(lambda: all("permanent" in line or "static" in line
                           for line in list_bridge_entries(cluster).splitlines()))


def test_flows_end_when_the_agents_tap_changes_its_bridge(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")

    run_ip_commands(cluster, "host-0", "link set nat0 master br1")

    wait_until(lambda: not successor.captures_reply(flow), timeout=10)
    assert not successor.captures_reply(flow)
    successor.open_flow()


def test_no_reply_follows_the_tap_of_a_paused_agent_to_another_bridge(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")

    with set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", "link set nat0 master br1")
        flow.server.sendto(b"late reply", flow.public_endpoint)

    assert not successor.captures_reply(flow)


@pytest.mark.parametrize("had_second_port", [False, True])
@on_one_path
def test_no_reply_follows_a_tap_that_was_the_only_port_of_its_bridge(cluster, create_guest, had_second_port):
    guest = declare_own_tap(cluster, create_guest)
    guest.open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")
    with NetworkNamespace.create() as namespace:
        def open_macvlan_flow():
            run_ip_commands(cluster, "host-0", "link set first0 nomaster",
                            f"link add eth0 link br0 netns {namespace.path} type macvlan")
            namespace.run_script("ip link set eth0 up; ip address add 10.0.0.5/32 dev eth0;"
                                 "ip route add default via 169.254.1.1 dev eth0 onlink")
            flow = UdpFlow(cluster, namespace.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
            wait_until(flow.passes_both)
            wait_for_fast_path(cluster, flow.passes_both)
            return flow

        flow = open_macvlan_flow()
        if had_second_port:
            namespace.run_script("ip link delete eth0")
            run_ip_commands(cluster, "host-0", "link set first0 master br0")
            guest.open_flow()
            flow = open_macvlan_flow()

        with set_agent_state(cluster, "paused"):
            run_ip_commands(cluster, "host-0", "link set nat0 master br1")
            assert not successor.captures_reply(flow)


@on_one_path
def test_no_reply_follows_a_tap_without_a_bridge_that_joins_one(cluster, create_guest):
    declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")
    with NetworkNamespace.create() as namespace:
        run_ip_commands(cluster, "host-0", "link set nat0 nomaster",
                        f"link add eth0 link nat0 netns {namespace.path} type macvlan")
        namespace.run_script("ip link set eth0 up; ip address add 10.0.0.5/32 dev eth0;"
                             "ip route add default via 169.254.1.1 dev eth0 onlink")
        flow = UdpFlow(cluster, namespace.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
        for _ in range(10):
            wait_until(flow.passes_both)

        with set_agent_state(cluster, "paused"):
            namespace.run_script("ip link delete eth0")
            run_ip_commands(cluster, "host-0", "link set nat0 master br1")
            assert not successor.captures_reply(flow)

    assert not successor.captures_reply(flow)


@on_one_path
def test_guest_of_the_agents_tap_has_no_flow_before_its_bridge_entry_is_static(cluster, create_guest):
    guest = declare_own_tap(cluster, create_guest)
    guest.open_flow()

    with delay_interface_passes(cluster):
        guest.namespace.run_script(f"ip link set eth0 address {SECOND_MAC_ADDRESS}")
        flow = guest.create_flow()
        assert not any(flow.passes_request() for _ in range(5))

    wait_until(flow.passes_both)
    assert f"{SECOND_MAC_ADDRESS} dev first0 sticky" in list_bridge_entries(cluster)
    wait_for_fast_path(cluster, flow.passes_both)


@on_one_path
def test_reload_waits_for_the_held_request_of_a_new_guest(cluster, create_guest):
    guest = declare_own_tap(cluster, create_guest)

    def passes_held_request(mac_address):
        guest.open_flow()
        agent_pid = cluster.get_nodes()["host-0"]["pid"]
        flow = guest.create_flow()
        attachment_count = count_attachments(cluster)
        guest.namespace.run_script(f"ip link set eth0 address {mac_address}")
        flow.passes_request(timeout=0.1)  # A new station's first packet starts a hold of 1 s.
        flow.client.sendto(b"held request", flow.server.getsockname())
        os.kill(agent_pid, signal.SIGHUP)
        wait_until(lambda: count_attachments(cluster) > attachment_count)
        return receive_token(flow.server, b"held request", timeout=3)

    # An agent that stalls for 1 s discards its queued packets.
    assert any(passes_held_request(f"02:00:00:00:01:0{index}") for index in range(4))


def test_no_reply_follows_the_guests_port_of_a_paused_agent_to_its_successor(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", "link set first0 nomaster")
        successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br0")
        flow.server.sendto(b"late reply", flow.public_endpoint)

    assert not successor.captures_reply(flow)


@on_one_path
def test_aging_of_a_bridges_entries_keeps_the_replies_of_a_paused_agent(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, "paused"):
        expire_bridge_entries(cluster)
        wait_until(flow.passes_reply)


@pytest.mark.parametrize("mac_address", [FIRST_MAC_ADDRESS, SECOND_MAC_ADDRESS])
@on_one_path
def test_third_port_on_the_bridge_of_a_paused_agents_tap_gets_no_reply(cluster, create_guest, mac_address):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    wait_until(lambda: f"{FIRST_MAC_ADDRESS} dev first0 sticky" in list_bridge_entries(cluster))

    with set_agent_state(cluster, "paused"):
        neighbor = create_guest("second0", mac_address, "master br0")
        if mac_address == FIRST_MAC_ADDRESS:
            neighbor.create_flow().passes_request(timeout=0.01)
        else:
            expire_bridge_entries(cluster)
        assert not neighbor.captures_reply(flow)


@pytest.mark.parametrize("agent_state", ["running", "paused"])
def test_next_port_on_the_bridge_of_the_agents_tap_gets_no_reply(cluster, create_guest, agent_state):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, agent_state):
        run_ip_commands(cluster, "host-0", "link delete first0")
        successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br0")
        assert not successor.captures_reply(flow)

    assert not successor.captures_reply(flow)
    successor.open_flow()


@pytest.mark.parametrize("agent_state", ["paused", "dead"])
def test_interface_with_a_deleted_ones_index_and_addresses_gets_no_reply(cluster, create_guest, agent_state):
    arguments = INTERFACE, FIRST_MAC_ADDRESS, "index 900 address 06:00:00:00:00:01"
    guest = create_guest(*arguments)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with set_agent_state(cluster, agent_state):
        run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
        successor = create_guest(*arguments)
        assert not successor.captures_reply(flow)

    successor.open_flow()
    assert not successor.captures_reply(flow)


def test_flows_survive_changes_that_keep_the_interface(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    for commands in ([f"neigh flush dev {INTERFACE} nud all"], [f"link set {INTERFACE} address 06:00:00:00:00:02"],
                     [f"link set {INTERFACE} down", f"link set {INTERFACE} up"]):
        run_ip_commands(cluster, "host-0", *commands)
        wait_until(flow.passes_reply)
        wait_for_fast_path(cluster, flow.passes_reply)

    with set_agent_state(cluster, "dead"):
        guest.namespace.run_script("ip link set eth0 down; ip link set eth0 up;"
                                   "ip route replace default via 169.254.1.1 dev eth0 onlink")
        wait_until(lambda: not cluster.has_fast_path or flow.passes_reply())
    wait_until(flow.passes_reply)


@pytest.mark.parametrize("file_state", ["missing", "outdated"])
def test_restart_tells_guests_apart_without_a_current_guests_file(cluster, create_guest, file_state):
    path = get_guests_path(cluster)
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()
    wait_until(lambda: path.exists() and FIRST_MAC_ADDRESS.replace(":", "") in path.read_text())
    first_records = path.read_text()

    def revert_file():
        path.unlink(missing_ok=True)
        if file_state == "outdated":
            path.write_text(first_records)

    with set_agent_state(cluster, "dead"):
        revert_file()
        run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
        successor = create_guest(INTERFACE, SECOND_MAC_ADDRESS)
    successor_flow = successor.open_flow()
    assert not successor.captures_reply(flow)

    with set_agent_state(cluster, "dead"):
        revert_file()
    wait_until(successor_flow.passes_reply)
