"""No reply follows a veth's peer to another namespace (P1)."""

import contextlib
import subprocess

import pytest

from attachments import declare_vm, run_ip_commands
from dev_cluster import wait_until
from guests import FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, set_agent_state
from network_namespace import NetworkNamespace
from replaced_guests import assert_is_refused, count_attachments, on_one_path


@pytest.mark.parametrize("interface", [INTERFACE, "veth0"])
def test_flows_end_when_a_veths_peer_moves_to_another_namespace(cluster, create_guest, interface):
    guest = create_guest(interface, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", interface)
    flow = guest.open_flow()
    attachment_count = count_attachments(cluster)

    with NetworkNamespace.create() as namespace:
        guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        guest.take_device(namespace)
        wait_until(lambda: count_attachments(cluster) > attachment_count)
        guest.open_flow()
        assert not guest.captures_reply(flow)

        if interface == "veth0":  # The VM keeps its pin.
            attachment_count = count_attachments(cluster)
            with NetworkNamespace.create() as last_namespace:
                namespace.run_script(f"ip link set eth0 netns {last_namespace.path} address {SECOND_MAC_ADDRESS}")
                guest.take_device(last_namespace)
                wait_until(lambda: count_attachments(cluster) > attachment_count)
                assert_is_refused(guest)


@pytest.mark.parametrize("agent_state", ["paused", "dead"])
@on_one_path
def test_no_reply_follows_a_veths_peer_while_the_agent_is_stopped(cluster, create_guest, agent_state):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, agent_state):
        guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        guest.take_device(namespace)
        has_reply = any(guest.captures_reply(flow) for _ in range(10))

    assert not has_reply


@on_one_path
def test_restarted_agent_watches_a_veths_peer_through_each_move(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    guest.open_flow()
    attachment_count = count_attachments(cluster)
    cluster.run_cli("dev", "kill", "host-0")
    cluster.run_cli("dev", "start", "host-0")

    with contextlib.ExitStack() as stack:
        for peer_index in 700, 701:
            wait_until(lambda: count_attachments(cluster) > attachment_count)
            flow = guest.open_flow()
            attachment_count = count_attachments(cluster)
            namespace = stack.enter_context(NetworkNamespace.create())
            with set_agent_state(cluster, "paused"):
                guest.namespace.run_script(f"ip link set eth0 netns {namespace.path} index {peer_index} up")
                guest.take_device(namespace)
                assert not guest.captures_reply(flow)


@on_one_path
def test_move_of_another_veths_peer_keeps_the_replies_of_a_paused_agent(cluster, create_guest):
    guest, other_guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS), create_guest("other0", SECOND_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, "paused"):
        other_guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        wait_until(flow.passes_reply)


@on_one_path
def test_veth_in_another_namespace_does_not_end_the_flows_of_the_vm_with_its_index(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS, "index 900")
    moved_guest = create_guest("bn-moved", SECOND_MAC_ADDRESS, "index 901")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    declare_vm(cluster, "moved", "10.0.0.5", "bn-moved", gateway="lab")
    flow, moved_flow = guest.open_flow(), moved_guest.open_flow()

    def is_moved_link_up():
        return "state UP" in subprocess.check_output(["ip", "link", "show", "bn-moved"], text=True)

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", f"link set bn-moved netns {namespace.path} index 900 up")
        moved_guest.namespace.run_script("ip neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0")
        wait_until(lambda: namespace.call(is_moved_link_up))
        for _ in range(3):
            assert not moved_flow.passes_request()

    wait_until(flow.passes_reply)


@on_one_path
def test_veth_in_another_namespace_does_not_act_as_the_next_interface_with_its_index(cluster, create_guest):
    moved_guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS, "index 900")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    moved_flow = moved_guest.open_flow()

    def count_requests():
        return cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound")

    with NetworkNamespace.create() as namespace:
        with set_agent_state(cluster, "dead"):
            run_ip_commands(cluster, "host-0", f"link set {INTERFACE} netns {namespace.path} index 900 up")
            guest = create_guest(INTERFACE, SECOND_MAC_ADDRESS, "index 900")
        flow = guest.open_flow()
        initial_count = count_requests()
        wait_until(lambda: flow.passes_both() and count_requests() > initial_count, description="the new link")

        moved_guest.namespace.run_script("ip neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0")
        for _ in range(3):
            assert not moved_flow.passes_request()
        wait_until(flow.passes_reply)
