"""A guest that moves learns that its idle connections have ended, and no other guest does."""

import concurrent.futures
import socket
import struct

import pytest

from attachments import FAST_PATH_MODES, declare_vm, get_link, run_ip_commands, start_region
from dev_cluster import wait_until
from guests import ETH_P_IP, FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, VethGuest, attach_guest, receives_text
from network_namespace import NetworkNamespace
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_connected

RTM_DELNEIGH, NLM_F_REQUEST, NDA_DST = 29, 1, 1
WATCH_NEIGHBOR_ADDRESS = "192.0.0.8"


@pytest.fixture
def namespace():
    with NetworkNamespace.create() as created:
        yield created


def open_idle_connections(cluster, namespace, connection_count=300, **fields):
    """Returns the clients of a guest on host-0. There are more than the agent resets in one batch."""
    guest = VethGuest(cluster, namespace, INTERFACE, FIRST_MAC_ADDRESS)
    if fields:
        attach_guest(cluster, fields["guest_id"], INTERFACE)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE, **fields)
    guest.open_flow()
    listener = TcpServer(cluster).listener
    pairs = namespace.call(lambda: [(socket.create_connection(listener.getsockname(), timeout=20),
                                     listener.accept()[0]) for _ in range(connection_count)])
    assert_connected(pairs[0])
    return pairs


def unplug_guest(cluster):
    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_unattached_vms") == 1)


def plug_guest(cluster, namespace, host_name, mac_address=FIRST_MAC_ADDRESS, guest_id=None):
    run_ip_commands(cluster, host_name, f"link add {INTERFACE} up type veth "
                                        f"peer name eth0 address {mac_address} netns {namespace.path}")
    namespace.run_script("ip link set eth0 up; ip address add 10.0.0.5/32 dev eth0;"
                         "ip route add default via 169.254.1.1 dev eth0 onlink")
    if guest_id:
        attach_guest(cluster, guest_id, INTERFACE, host_name)


def assert_reset(pairs):
    for client, _ in pairs:
        with pytest.raises(ConnectionResetError):
            client.recv(1)


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_guest_that_moves_before_its_host_changes_gets_resets(create_cluster, namespace, fast_path):
    cluster = start_region(create_cluster(), fast_path, host_count=2)
    pairs = open_idle_connections(cluster, namespace)
    unplug_guest(cluster)
    plug_guest(cluster, namespace, "host-1")

    declare_vm(cluster, "web", "10.0.0.5", INTERFACE, host="host-1")

    assert_reset(pairs)


def test_guest_that_is_paused_while_its_vm_is_declared_anew_gets_resets(create_cluster, namespace):
    cluster = start_region(create_cluster(), "auto", host_count=2)
    pairs = open_idle_connections(cluster, namespace, guest_id="web")
    namespace.run_script("ip link set eth0 down")

    cluster.run_cli("delete", "--yes", "--wait", "vms", "web")
    declare_vm(cluster, "moved", "10.0.0.5", INTERFACE, host="host-1", guest_id="web")
    namespace.run_script("ip link delete eth0")
    plug_guest(cluster, namespace, "host-1", guest_id="web")

    assert_reset(pairs)


def test_guest_that_returns_on_a_new_device_gets_resets(create_cluster, namespace):
    cluster = start_region(create_cluster(), "auto")
    pairs = open_idle_connections(cluster, namespace, guest_id="web")
    unplug_guest(cluster)

    plug_guest(cluster, namespace, "host-0", SECOND_MAC_ADDRESS, guest_id="web")

    assert_reset(pairs)


def disarm_watch_on_first_packet(capture, netlink, interface_index):
    """Starting `ip` would take longer than the agent's batch of resets."""
    body = struct.pack("B3xi4xHH4s", socket.AF_INET, interface_index, 8, NDA_DST,
                       socket.inet_aton(WATCH_NEIGHBOR_ADDRESS))
    request = struct.pack("IHH8x", 16 + len(body), RTM_DELNEIGH, NLM_F_REQUEST) + body
    capture.recv(1)
    netlink.send(request)


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_resets_are_repeated_after_a_watch_is_disarmed_during_their_batch(create_cluster, namespace, fast_path):
    cluster = start_region(create_cluster(), fast_path)
    pairs = open_idle_connections(cluster, namespace, guest_id="web")
    unplug_guest(cluster)
    plug_guest(cluster, namespace, "host-0", SECOND_MAC_ADDRESS)
    capture = namespace.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)))
    capture.settimeout(20)
    netlink = cluster.call_in("host-0", lambda: socket.socket(socket.AF_NETLINK, socket.SOCK_RAW))

    with capture, netlink, concurrent.futures.ThreadPoolExecutor(1) as executor:
        disarming = executor.submit(disarm_watch_on_first_packet, capture, netlink,
                                    get_link(cluster, "host-0", INTERFACE)["ifindex"])
        attach_guest(cluster, "web", INTERFACE)
        disarming.result()

    assert_reset(pairs)


@pytest.mark.parametrize("host_name, mac_address, guest_ids", [
    ("host-1", SECOND_MAC_ADDRESS, ()), ("host-0", FIRST_MAC_ADDRESS, ()), ("host-1", FIRST_MAC_ADDRESS, ("a", "b"))])
def test_other_guest_gets_no_reset(create_cluster, namespace, host_name, mac_address, guest_ids):
    cluster = start_region(create_cluster(), "auto", host_count=2)
    first_fields, second_fields = [{"guest_id": guest_id} for guest_id in guest_ids] or [{}, {}]
    pairs = open_idle_connections(cluster, namespace, connection_count=1, **first_fields)
    unplug_guest(cluster)
    capture = namespace.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)))

    plug_guest(cluster, namespace, host_name, mac_address, **second_fields)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE, host=host_name, **second_fields)

    namespace.run_script(f"ping -c 5 -i 0.3 -w 30 {SERVER_ADDRESS}")
    client = pairs[0][0]
    assert not receives_text(capture, client.getpeername()[1].to_bytes(2) + client.getsockname()[1].to_bytes(2))
