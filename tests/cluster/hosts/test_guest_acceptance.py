"""A VM's own guest, and no other, has the NAT; a stopped guest's declaration is deleted."""

import contextlib
import os
import re
import shutil
import signal
import socket
import threading
import time

import pytest

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, get_link, run_ip_commands, start_region, wait_for_guest
from dev_cluster import wait_until
from network_namespace import NetworkNamespace
from released_programs import build_released_programs
from repository import BINARY_DIRECTORY

ETH_P_IP = 0x0800
SO_RCVBUFFORCE = 33


@pytest.fixture
def guest():
    with NetworkNamespace.create() as namespace:
        yield namespace


def plug_guest(cluster, guest, interface, options=""):
    run_ip_commands(cluster, "host-0", f"link add {interface} up type veth peer name eth0 {options} netns {guest.path}")
    guest.run_script("ip link set eth0 up")
    wait_until(lambda: get_link(cluster, "host-0", interface)["operstate"] == "UP")


def configure_address(guest, device):
    guest.run_script(f"ip link set {device} up; ip address add 10.0.0.5/32 dev {device};"
                     f"ip route add default via 169.254.1.1 dev {device} onlink")


def count_attachments(cluster):
    return (cluster.log_directory / "host-0.log").read_text().count("vm=web attached")


def wait_for_confirmation(cluster):
    """Returns after the controller has answered the agent. The first answer may precede the last pass's result."""
    for index in range(2):
        declare_vm(cluster, f"marker-{index}", f"10.0.0.{20 + index}", f"port{index}")
        wait_for_guest(cluster, f"marker-{index}")
    time.sleep(2)  # The controller answers a heartbeat each second.


def becomes_true(predicate, timeout=30):
    with contextlib.suppress(AssertionError):
        return wait_until(predicate, timeout=timeout)
    return False


def has_nat(cluster, guest, timeout=30):
    flow = UdpFlow(cluster, guest.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
    return becomes_true(flow.passes_both, timeout)


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_idle_guest_on_a_confirmed_device_has_the_nat_without_a_controller(create_cluster, guest, fast_path):
    cluster = start_region(create_cluster(), fast_path)
    plug_guest(cluster, guest, "bn-web")
    configure_address(guest, "eth0")
    declare_vm(cluster, "web", "10.0.0.5", "bn-web")
    attachment_count = wait_until(lambda: count_attachments(cluster))
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set bn-web master br0")
    wait_until(lambda: count_attachments(cluster) > attachment_count)
    wait_for_confirmation(cluster)

    cluster.run_cli("dev", "kill", "controller-0")
    time.sleep(4)  # Longer than the age at which the declarations count as outdated.

    assert has_nat(cluster, guest), "the guest's frames are dropped as other_guest"


def test_guest_that_sends_only_from_a_prefix_restarts_without_a_controller(create_cluster, guest):
    cluster = start_region(create_cluster(), "auto")

    def start_guest():
        plug_guest(cluster, guest, "bn-web", "address 02:00:00:00:00:0a")
        guest.run_script("ip address add 10.0.0.5/32 dev eth0; ip address add 10.8.0.1/32 dev eth0;"
                         "ip route add default via 169.254.1.1 dev eth0 onlink src 10.8.0.1")

    start_guest()
    declare_vm(cluster, "web", "10.0.0.5", "bn-web", additional_prefixes=["10.8.0.0/24"])
    assert has_nat(cluster, guest)
    cluster.run_cli("dev", "kill", "controller-0")

    run_ip_commands(cluster, "host-0", "link delete bn-web")
    start_guest()

    assert has_nat(cluster, guest), "the guest's frames are dropped as other_guest"


@pytest.mark.parametrize("is_bridged", [False, True])
def test_guest_learns_the_gateways_mac_address_after_a_change_of_its_address(create_cluster, guest, is_bridged):
    cluster = start_region(create_cluster(), "auto")
    plug_guest(cluster, guest, "bn-web")
    if is_bridged:
        run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set bn-web master br0")
    # The guest's neighbor entry does not expire during the test.
    guest.run_script("sysctl -qw net.ipv4.neigh.eth0.base_reachable_time_ms=3600000"
                     " net.ipv4.neigh.eth0.delay_first_probe_time=3600")
    configure_address(guest, "eth0")
    declare_vm(cluster, "web", "10.0.0.5", "bn-web")
    assert has_nat(cluster, guest)

    guest.run_script("ip address add 10.0.0.6/32 dev eth0; ip address delete 10.0.0.5/32 dev eth0")
    declare_vm(cluster, "web", "10.0.0.6", "bn-web")

    assert has_nat(cluster, guest), "the guest sends to the previous MAC address"


def declare_macvlan_guest(cluster, guest):
    """Returns after the guest's answer to the agent's ARP request has pinned it."""
    plug_guest(cluster, guest, "vnet0")
    guest.run_script("ip link add macvlan0 link eth0 type macvlan mode bridge")
    configure_address(guest, "macvlan0")
    declare_vm(cluster, "web", "10.0.0.5", "vnet0")
    path = next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"
    wait_until(lambda: path.exists() and re.search(r" web (?!0{12})", path.read_text()), description="the pin")


@pytest.mark.parametrize("restarts_agent", [False, True])
@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_pinned_guest_with_its_address_on_a_macvlan_has_the_nat(create_cluster, guest, fast_path, restarts_agent):
    cluster = start_region(create_cluster(), fast_path)

    declare_macvlan_guest(cluster, guest)
    if restarts_agent:
        wait_for_confirmation(cluster)  # The agent has read the second ARP reply too.
        cluster.run_cli("dev", "kill", "host-0")
        cluster.run_cli("dev", "start", "host-0")

    assert has_nat(cluster, guest), "the guest's frames are dropped as other_guest"


@pytest.mark.parametrize("reboots_host", [False, True])
def test_macvlan_guest_that_joins_a_bridge_before_its_first_packet_has_the_nat(create_cluster, guest, reboots_host):
    cluster = start_region(create_cluster(), "auto")
    declare_macvlan_guest(cluster, guest)
    path = next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"
    wait_until(lambda: path.read_text().count(" web ") == 2, description="the second MAC address")
    attachment_count = count_attachments(cluster)

    if reboots_host:
        cluster.run_cli("dev", "power-off", "host-0")
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set vnet0 master br0")
    if reboots_host:
        cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: count_attachments(cluster) > attachment_count)

    assert has_nat(cluster, guest), "the guest's frames are dropped as other_guest"
    wait_until(lambda: path.read_text().count(" web ") == 1, description="the final pin")


def open_flow_on_own_tap(create_cluster, directory, guest, program_directory):
    """The agent is `directory`/programs/blocknat-agent. It does not start while `directory`/delay exists."""
    (directory / "programs").symlink_to(program_directory)
    for name in "blocknat-controller", "blocknat-border":
        (directory / name).symlink_to(BINARY_DIRECTORY / name)
    (directory / "blocknat-agent").write_text(f"""#!/bin/bash
        while [[ -e {directory}/delay && $* != *--check* ]]; do touch {directory}/delayed; sleep 0.01; done
        exec -a "$0" {directory}/programs/blocknat-agent "$@" """)
    (directory / "blocknat-agent").chmod(0o755)
    cluster = start_region(create_cluster(program=shutil.copy(BINARY_DIRECTORY / "blocknat", directory)), "off")
    plug_guest(cluster, guest, "first0")
    configure_address(guest, "eth0")
    declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")
    wait_until(lambda: "master" in (get_link(cluster, "host-0", "nat0") or {}), description="the dev cluster's bridge")
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set first0 master br0",
                    "link set nat0 master br0")
    flow = UdpFlow(cluster, guest.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
    wait_until(flow.passes_both)
    return cluster, flow


def drain_socket(receiver):
    receiver.settimeout(1)
    messages = []
    with contextlib.suppress(TimeoutError):
        while True:
            messages.append(receiver.recv(2000))
    return messages


def test_no_reply_follows_a_tap_that_changes_its_bridge_during_a_reload(create_cluster, tmp_path, guest):
    cluster, flow = open_flow_on_own_tap(create_cluster, tmp_path, guest, BINARY_DIRECTORY)
    with NetworkNamespace.create() as other_guest:
        plug_guest(cluster, other_guest, "second0")
        run_ip_commands(cluster, "host-0", "link add br1 up type bridge", "link set second0 master br1")
        capture = other_guest.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)))
        (tmp_path / "delay").touch()
        os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGHUP)
        wait_until((tmp_path / "delayed").exists)
        attachment_count = count_attachments(cluster)

        run_ip_commands(cluster, "host-0", "link set nat0 master br1")
        flow.server.sendto(b"late reply", flow.public_endpoint)
        (tmp_path / "delay").unlink()

        wait_until(lambda: count_attachments(cluster) > attachment_count)
        assert not any(b"late reply" in packet for packet in drain_socket(capture))


def test_upgrade_loses_no_reply_on_the_agents_tap(create_cluster, tmp_path, guest):
    cluster, flow = open_flow_on_own_tap(create_cluster, tmp_path, guest, build_released_programs())
    flow.client.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
    (tmp_path / "programs").unlink()
    (tmp_path / "programs").symlink_to(BINARY_DIRECTORY)
    attachment_count = count_attachments(cluster)
    stop_event = threading.Event()
    sent_count = 0

    def send_replies():
        nonlocal sent_count
        while not stop_event.wait(0.0001):
            flow.server.sendto(b"stream", flow.public_endpoint)
            sent_count += 1

    sender = threading.Thread(target=send_replies)
    sender.start()
    try:
        os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGHUP)
        wait_until(lambda: count_attachments(cluster) > attachment_count)
        time.sleep(0.5)
    finally:
        stop_event.set()
        sender.join()

    lost_count = sent_count - drain_socket(flow.client).count(b"stream")
    assert lost_count == 0, f"{lost_count} of {sent_count} replies were lost"
