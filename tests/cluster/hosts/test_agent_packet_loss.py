"""An agent that reloads or is dead forwards or refuses each packet, and counts only packets that are lost."""

import errno
import json
import os
import select
import signal
import socket
import struct
import time

import pytest

from attachments import (FAST_PATH_MODES, UdpFlow, declare_vm, receive_token, run_ip_commands, start_region,
                         wait_for_guest)
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from tcp_pairs import TcpServer, assert_bulk_transfer_is_intact

pytestmark = list(FAST_PATH_MODES[0].marks)

UDP_SEGMENT = 103


@pytest.fixture
def cluster(create_cluster):
    return start_region(create_cluster(), "on")


def open_kernel_flow(cluster, interface="port0"):
    declare_vm(cluster, "web", "10.0.0.5", interface)
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")
    wait_until(lambda: flow.passes_both()
               and cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound"))
    return flow


def declare_silent_vm(cluster, name, address):
    """The guest has its address and routes, and has sent nothing to the NAT."""
    declare_vm(cluster, name, address, name)
    wait_until(lambda: "default" in cluster.run_in(name, "ip", "route", check=False).stdout)


def kill_agent(cluster):
    cluster.run_cli("dev", "kill", "host-0")
    time.sleep(2)  # The fast path takes over within this time (AG2).


def test_reload_sends_or_refuses_the_packets_that_wait_for_a_port(cluster):
    server = open_kernel_flow(cluster).server
    server.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE
    clients = cluster.call_in("web", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in range(100)])
    process_id = cluster.get_nodes()["host-0"]["pid"]
    cluster.run_cli("dev", "pause", "controller-0")
    for client in clients:
        client.connect(server.getsockname())
        client.send(b"request")
    time.sleep(0.1)

    os.kill(process_id, signal.SIGHUP)

    poller, silent_count = select.poll(), len(clients)
    for endpoint in [server, *clients]:
        poller.register(endpoint, select.POLLIN)
    while silent_count and (events := poller.poll(5000)):
        for descriptor, _ in events:
            if descriptor == server.fileno():
                server.sendto(*server.recvfrom(100))
            else:
                poller.unregister(descriptor)
                silent_count -= 1
    cluster.run_cli("dev", "resume", "controller-0")
    assert_fixed(silent_count == 0, f"{silent_count} requests got neither a reply nor a refusal")


def test_tap_of_a_paused_agent_queues_as_many_frames_as_a_socket(cluster):
    """A pause stands for a reload, during which neither process reads the TAP."""
    flow = open_kernel_flow(cluster, "tap:nat0")

    def get_drop_count():
        output = cluster.run_in("host-0", "ip", "-json", "-statistics", "link", "show", "nat0").stdout
        return json.loads(output)[0]["stats64"]["tx"]["dropped"]

    def send_segments(segment_count):
        for _ in range(segment_count // 50):
            flow.client.sendmsg([bytes(50 * 1200)], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", 1200))], 0,
                                flow.server.getsockname())

    flow.client.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, b"\1" * 4)  # Only the agent handles IP options.
    cluster.run_cli("dev", "pause", "host-0")
    initial_drop_count = get_drop_count()
    send_segments(3000)
    assert get_drop_count() == initial_drop_count

    send_segments(3000)
    assert get_drop_count() > initial_drop_count, "the segments did not reach the queue"


def test_traffic_between_bridged_vms_is_not_counted_as_lost(cluster):
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge")
    for number in 1, 2:
        declare_silent_vm(cluster, f"web{number}", f"10.0.0.{number}")
        run_ip_commands(cluster, "host-0", f"link set web{number} master br0")
        run_ip_commands(cluster, f"web{number}", "route replace 10.0.0.0/24 dev eth0")
    declare_vm(cluster, "last", "10.0.0.9", "port0")
    wait_for_guest(cluster, "last")
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="direct") == 3)
    listener, client = cluster.create_socket("web1"), cluster.create_socket("web2")
    listener.bind(("10.0.0.1", 80))
    listener.listen()
    client.connect(listener.getsockname())

    # The frames that a paused agent would have to read overflow its socket.
    cluster.run_cli("dev", "pause", "host-0")
    assert_bulk_transfer_is_intact((client, listener.accept()[0]))
    cluster.run_cli("dev", "resume", "host-0")

    wait_for_guest(cluster, "last")
    time.sleep(2)  # The agent reads the sockets' drop counts periodically.
    drop_count = cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="interface_overload")
    assert_fixed(drop_count == 0, f"{drop_count} frames were counted as interface_overload")


def test_udp_segments_pass_while_the_agent_is_dead(cluster):
    flow = open_kernel_flow(cluster)
    kill_agent(cluster)
    wait_until(flow.passes_both)

    flow.client.sendmsg([b"segment!" * 10], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", 8))], 0,
                        flow.server.getsockname())

    assert receive_token(flow.server, b"segment!", timeout=2)


@mark_known_bug("N25", "the TAP of a tap: VM has no carrier without the agent")
def test_flow_of_a_tap_vm_passes_while_the_agent_is_dead(cluster):
    flow = open_kernel_flow(cluster, "tap:nat0")

    kill_agent(cluster)

    assert_fixed(flow.passes_request(timeout=2), "the request did not arrive")


def test_first_connection_of_a_guest_is_opened_or_refused_while_the_agent_is_dead(cluster):
    declare_silent_vm(cluster, "silent", "10.0.0.6")
    open_kernel_flow(cluster)
    server, client = TcpServer(cluster), cluster.create_socket("silent")
    kill_agent(cluster)

    client.settimeout(2.5)
    result = client.connect_ex(server.listener.getsockname())

    assert result in (0, errno.ECONNREFUSED), f"connect returned errno={result}"
