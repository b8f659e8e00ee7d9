"""The socket filters that watch the guests' devices disturb neither other listeners nor other guests."""

import json
import select
import socket
import struct
import subprocess

import pytest

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, get_link, run_ip_commands, start_region, wait_for_guest
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug

RTMGRP_TC = 8


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    started = start_region(create_cluster(), request.param)
    for name, address in ("web", "10.0.0.5"), ("neighbor", "10.0.0.9"):
        declare_vm(started, name, address, f"v-{name}")
        wait_for_guest(started, name)
    return started


def test_older_listener_receives_whole_notifications(cluster):
    listener = cluster.create_socket("host-0", socket.SOCK_RAW, socket.NETLINK_ROUTE, socket.AF_NETLINK)
    listener.bind((0, RTMGRP_TC))
    # Linux serves the newest listener first.
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "start", "host-0")
    wait_for_guest(cluster, "web")

    cluster.run_in("host-0", "tc", "qdisc", "add", "dev", "v-web", "root", "pfifo")

    assert select.select([listener], [], [], 10)[0]
    while select.select([listener], [], [], 0)[0]:
        notification = listener.recv(65536)
        assert len(notification) >= struct.unpack_from("I", notification)[0]


def test_port_state_of_a_veth_with_the_same_indexes_stops_no_reply(cluster):
    """A bridge announces that state 15 s after a port has joined, also without STP."""
    host_index = get_link(cluster, "host-0", "v-web")["ifindex"]
    peer_index = get_link(cluster, "web", "eth0")["ifindex"]
    run_ip_commands(cluster, "neighbor", "link delete eth0", "link add br0 index 99 up type bridge",
                    f"link add other0 index {host_index} up type veth peer name port0 index {peer_index}",
                    "link set port0 master br0 up")
    flow = UdpFlow.open(cluster, "web")
    wait_until(lambda: get_link(cluster, "neighbor", "port0")["operstate"] == "UP")
    wait_until(flow.passes_both)
    cluster.run_cli("dev", "pause", "host-0")

    cluster.run_in("neighbor", "bridge", "link", "set", "dev", "port0", "state", "0")

    if not cluster.has_fast_path:
        cluster.run_cli("dev", "resume", "host-0")
    assert flow.passes_reply(timeout=10)


@pytest.mark.parametrize("cluster", FAST_PATH_MODES[:1], indirect=True)
@pytest.mark.parametrize("other_namespace", ["neighbor", "internet"])
def test_veth_with_the_same_indexes_that_joins_another_guests_bridge_stops_no_reply(cluster, other_namespace):
    """The veth stays inside the other guest, or leads to a third namespace, as that of a nested container does."""
    host_index = get_link(cluster, "host-0", "v-web")["ifindex"]
    peer_index = get_link(cluster, "web", "eth0")["ifindex"]
    process = cluster.spawn_in(other_namespace, "sh", "-c", "echo $$; exec sleep 60", stdout=subprocess.PIPE)
    run_ip_commands(cluster, "neighbor", "link delete eth0", "link add br0 index 99 up type bridge")
    run_ip_commands(cluster, "neighbor", f"link add port0 index {peer_index} type veth peer name other0 "
                                         f"index {host_index} netns {int(process.stdout.readline())}")
    flow = UdpFlow.open(cluster, "web")
    wait_until(flow.passes_both)
    cluster.run_cli("dev", "pause", "host-0")

    run_ip_commands(cluster, "neighbor", "link set port0 master br0")

    assert flow.passes_reply(timeout=10)


@mark_known_bug("N351", "a veth that also imitates the namespace ID disarms another VM's watch")
@pytest.mark.parametrize("cluster", FAST_PATH_MODES[:1], indirect=True)
def test_veth_with_the_same_indexes_and_namespace_id_stops_no_reply(cluster):
    """The neighbor moves its device to a nested namespace, in which a third namespace already has the host's ID."""
    host_index = get_link(cluster, "host-0", "v-web")["ifindex"]
    peer = get_link(cluster, "web", "eth0")
    nested_pid, third_pid = (
        int(cluster.spawn_in("neighbor", "unshare", "--net", "sh", "-c", "echo $$; exec sleep 600",
                             stdout=subprocess.PIPE).stdout.readline()) for _ in range(2))

    def run_nested(*commands):
        return cluster.run_in("neighbor", "nsenter", f"--target={nested_pid}", "--net", "ip", "-json", "-batch", "-",
                              input="\n".join(commands)).stdout

    [imitation] = json.loads(run_nested(
        "link add br0 index 99 up type bridge",
        f"link add port0 index {peer['ifindex']} type veth peer name other0 index {host_index} netns {third_pid}",
        "link show port0"))
    assert imitation["link_netnsid"] == peer["link_netnsid"]
    run_ip_commands(cluster, "neighbor", f"link set eth0 netns {nested_pid}")
    # This gives the nested namespace an ID in the host's, without which the host gets none of its notifications.
    assert "link_netnsid" in get_link(cluster, "host-0", "v-neighbor")
    flow = UdpFlow.open(cluster, "web")
    wait_until(flow.passes_both)
    cluster.run_cli("dev", "pause", "host-0")
    assert flow.passes_reply(timeout=10)

    run_nested("link set port0 master br0")

    assert_fixed(flow.passes_reply(timeout=1), "the reply did not reach the VM while its agent was paused")
