"""Changes of the interfaces do not block the packet thread, and what a device's queue drops is counted."""

import contextlib
import itertools
import json
import os
import re
import socket
import subprocess
import threading
import time

import pytest

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, run_ip_commands, start_region, wait_for_guest
from border_routing import find_switch_port
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS

UDP_SEGMENT = 103
SO_SNDBUFFORCE = 32
BLOCKING_CALLS = "socket,bind,sendto,sendmsg,ioctl,close,openat,fsync,fdatasync,vfork"
NEW_FLOW_SENDER = """
import itertools, socket
sender = socket.socket(type=socket.SOCK_DGRAM)
for address, port in itertools.product(range(2, 200), range(1000, 65000)):
    sender.sendto(b"request", (f"198.51.100.{address}", port))
"""


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    return start_region(create_cluster(), request.param)


@contextlib.contextmanager
def trace_main_thread(pid, output_path, expression=f"trace={BLOCKING_CALLS}"):
    """-yy names each descriptor's protocol or device."""
    with subprocess.Popen(["strace", "-yy", "-o", output_path, "-p", str(pid), "-e", expression],
                          stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert "attached" in tracer.stderr.readline()
            yield
        finally:
            tracer.terminate()


def test_packet_thread_neither_opens_nor_closes_interfaces(cluster, tmp_path):
    declare_vm(cluster, "first", "10.0.0.1", "port0")
    UdpFlow.open(cluster, "first")
    with trace_main_thread(cluster.get_nodes()["host-0"]["pid"], tmp_path / "trace"):
        for index, interface in enumerate(["vnet1", "tap:nat2"], start=2):
            declare_vm(cluster, "second", f"10.0.0.{index}", interface)
            wait_for_guest(cluster, "second")
        run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set port0 master br0")
        cluster.run_in("host-0", "nft", "table bridge guard { chain filter { type filter hook forward priority 0; "
                                        "counter; }; }")
        cluster.run_cli("delete", "--yes", "vms", "second")
        wait_until(lambda: "bngw" in cluster.run_in("host-0", "ip", "link").stdout)
        wait_for_guest(cluster, "first")

    calls = (tmp_path / "trace").read_text().splitlines()
    assert any("<TCP" in call for call in calls), "the trace lacks the agent's reports"
    blocking_pattern = r"NETLINK|PACKET|TUNSET|SIOC|^(openat|close).*/dev/net/tun|^f(data)?sync|^vfork"
    assert [call for call in calls if re.search(blocking_pattern, call)] == []


@pytest.mark.parametrize("interface", ["port0", "tap:nat0"])
def test_frames_that_overflow_a_vms_queue_are_counted(cluster, interface):
    frame_count = 2000
    declare_vm(cluster, "sender", "10.0.0.1", interface)
    wait_for_guest(cluster, "sender")
    flow = UdpFlow.open(cluster, "sender")

    def count_segments():
        return (sum(cluster.get_metric("host-0", name, direction="outbound")
                    for name in ("blocknat_agent_packets_total", "blocknat_fast_path_packets_total"))
                + segments_per_drop * (cluster.get_metric("host-0", "blocknat_agent_drops_total")
                                       + cluster.get_metric("host-0", "blocknat_agent_interface_drops_total")))

    # A TAP's queue holds single segments.
    segments_per_drop = 1 if interface.startswith("tap:") else 8
    initial_count = count_segments()
    flow.client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
    if cluster.has_fast_path:
        flow.client.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, b"\1" * 4)  # Only the agent handles IP options.
    flow.client.settimeout(10)
    cluster.run_cli("dev", "pause", "host-0")
    for _ in range(frame_count):
        flow.client.sendto(bytes(8000), flow.server.getsockname())
    cluster.run_cli("dev", "resume", "host-0")

    wait_until(lambda: count_segments() - initial_count >= 8 * frame_count, description="every segment")


def test_starved_agent_discards_the_old_packets_of_a_vm(create_cluster):
    cluster = start_region(create_cluster(), "off")
    declare_vm(cluster, "sender", "10.0.0.1", "port0")
    flow = UdpFlow.open(cluster, "sender")

    # No stall lasts a second, but 64 packets per turn of the event loop would take 10 s.
    with trace_main_thread(cluster.get_nodes()["host-0"]["pid"], "/dev/null", "inject=epoll_wait:delay_enter=200000"):
        for _ in range(3200):
            flow.client.sendto(b"request", flow.server.getsockname())
        flow.server.settimeout(3)
        with contextlib.suppress(TimeoutError):
            while flow.server.recv(100):
                pass

    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_drops_total") > 1600,
               description="the discarded requests")
    wait_until(flow.passes_both)


def test_new_flows_that_saturate_the_kernel_path_are_refused(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "quiet", "10.0.0.1", "port0")
    declare_vm(cluster, "busy", "10.0.0.2", "port1")
    quiet_flow = UdpFlow.open(cluster, "quiet")
    busy_socket = UdpFlow.open(cluster, "busy").client
    # The shaper stands for a receive thread or a link that carries 1,000 packets/s.
    cluster.run_in("host-0", *"tc qdisc add dev eth0 root tbf rate 800kbit burst 2kb limit 4kb".split())
    server_ports = itertools.count(2000)

    def send_after_new_flows():
        for _ in range(300):
            busy_socket.sendto(b"request", (SERVER_ADDRESS, next(server_ports)))
        return quiet_flow.passes_request(timeout=0.1)

    # The first 40 rounds give the agent time to react.
    results = [send_after_new_flows() for _ in range(60)][40:]
    assert all(results), f"the established flow lost {results.count(False)} of {len(results)} requests"
    cluster.run_in("host-0", *"tc qdisc delete dev eth0 root".split())
    assert cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="overloaded") > 0


@pytest.mark.parametrize("node, risk", [("host-0", "HostOverloaded"), ("border-0", "BorderOverloaded")])
def test_full_link_refuses_only_the_busy_vm_and_is_named(cluster, node, risk):
    declare_vm(cluster, "quiet", "10.0.0.1", "port0")
    declare_vm(cluster, "busy", "10.0.0.2", "port1")
    quiet_flow = UdpFlow.open(cluster, "quiet")
    busy_socket = UdpFlow.open(cluster, "busy").client
    device = "eth0" if node == "host-0" else "uplink"
    # Otherwise the queue fills the socket's send buffer, which slows the sender down.
    busy_socket.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20)
    cluster.run_in(node, *f"tc qdisc add dev {device} root tbf rate 800kbit burst 16kb limit 16kb".split())
    server_ports = itertools.cycle(range(2000, 60000))
    stop_event = threading.Event()

    def open_flows():
        while not stop_event.wait(0.01):
            for _ in range(60):
                busy_socket.sendto(b"request", (SERVER_ADDRESS, next(server_ports)))

    def find_risk():
        return next((entry["message"] for entry in cluster.get_json("status")["risks"] if entry["name"] == risk), "")

    def list_findings(vm_name):
        return {entry["code"]: entry["message"] for entry in cluster.get_json("diagnose", "vm", vm_name)["findings"]}

    sender = threading.Thread(target=open_flows)
    sender.start()
    try:
        wait_until(lambda: find_risk().endswith(f": {node} (by busy)"), description="the risk in the status")
        wait_until(lambda: all(quiet_flow.passes_request() for _ in range(50)), description="an end of the losses")
        UdpFlow.open(cluster, "quiet")
    finally:
        stop_event.set()
        sender.join()
    cluster.run_in(node, *f"tc qdisc delete dev {device} root".split())

    assert "overloaded" in list_findings("busy")
    assert "overloaded" not in list_findings("quiet")
    assert any(f"{node} (by busy)" in message for message in list_findings("quiet").values())
    assert cluster.get_metric("border-0", "blocknat_border_condition", condition="healthy") == 1
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_flow_rate_limit") == 0)


def test_bulk_transfer_that_fills_a_borders_link_causes_no_refusal(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "bulk", "10.0.0.1", "port0")
    declare_vm(cluster, "other", "10.0.0.2", "port1")
    bulk_flow, other_socket = UdpFlow.open(cluster, "bulk"), UdpFlow.open(cluster, "other").client
    bulk_flow.client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 16 << 20)
    cluster.run_in("border-0", *"tc qdisc add dev uplink root tbf rate 16mbit burst 32kb limit 128kb".split())

    for server_port in range(2000, 2300):
        other_socket.sendto(b"request", (SERVER_ADDRESS, server_port))
        for _ in range(40):
            bulk_flow.client.sendto(bytes(1400), bulk_flow.server.getsockname())
        time.sleep(0.01)

    qdiscs = json.loads(cluster.run_in("border-0", *"tc -json -stats qdisc show dev uplink".split()).stdout)
    assert any(qdisc["drops"] for qdisc in qdiscs), "the link was not full"
    assert cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="overloaded") == 0


def test_shaped_class_of_other_traffic_causes_no_refusal(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "busy", "10.0.0.2", "port0")
    busy_socket = UdpFlow.open(cluster, "busy").client
    backups = []
    for node, peer in itertools.permutations(["host-0", "border-0"]):
        for command in ["qdisc add dev eth0 root handle 1: htb",
                        "class add dev eth0 parent 1: classid 1:2 htb rate 100kbit",
                        "qdisc add dev eth0 parent 1:2 pfifo limit 10",
                        "filter add dev eth0 parent 1: protocol ip u32 match ip dport 9 0xffff flowid 1:2"]:
            cluster.run_in(node, "tc", *command.split())
        backups.append((cluster.create_socket(node, socket.SOCK_DGRAM), cluster.get_nodes()[peer]["address"]))

    # At most 2,000 flows a second, for at least 3 s.
    for port in range(2000, 8000):
        busy_socket.sendto(b"request", (SERVER_ADDRESS, port))
        if port % 20 == 0:
            for backup_socket, address in backups:
                backup_socket.sendto(bytes(1000), (address, 9))
            time.sleep(0.01)

    for node in "host-0", "border-0":
        assert json.loads(cluster.run_in(node, *"tc -json -stats qdisc show dev eth0 root".split()).stdout)[0]["drops"]
    assert cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="overloaded") == 0


def test_frames_of_an_unknown_protocol_cause_no_refusal(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "busy", "10.0.0.2", "port0")
    busy_socket = UdpFlow.open(cluster, "busy").client
    nodes = "host-0", "border-0"
    switch_ports = [find_switch_port(cluster, node) for node in nodes]
    frame_socket = cluster.create_socket("underlay", socket.SOCK_RAW, family=socket.AF_PACKET)
    frame = bytes.fromhex("ffffffffffff 020000000001 88b5") + bytes(50)

    # At most 2,000 flows a second, for at least 3 s.
    with frame_socket:
        for port in range(2000, 8000):
            busy_socket.sendto(b"request", (SERVER_ADDRESS, port))
            if port % 20 == 0:
                for switch_port in switch_ports * 10:
                    frame_socket.sendto(frame, (switch_port, 0))
                time.sleep(0.01)

    for node in nodes:
        [link] = json.loads(cluster.run_in(node, *"ip -json -stats link show eth0".split()).stdout)
        assert link["stats64"]["rx"]["dropped"] >= 3000
    assert cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="overloaded") == 0


@pytest.mark.exclusive
def test_new_flows_that_overflow_their_vms_queue_are_refused(create_cluster):
    cluster = start_region(create_cluster(), "off")
    declare_vm(cluster, "busy", "10.0.0.2", "port0")
    flow = UdpFlow.open(cluster, "busy")
    cluster.run_in("router", "nft", "table ip sink { chain sink { type filter hook prerouting priority 0; "
                                    "ip daddr 198.51.100.2-198.51.100.200 drop; }; }")
    cpus = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(cluster.get_nodes()["host-0"]["pid"], cpus[:1])
    senders = [cluster.spawn_in("busy", "taskset", "-c", str(cpu), "python3", "-c", NEW_FLOW_SENDER)
               for cpu in cpus[1:3]]
    try:
        # Refusals start after a backlog of 1 s.
        time.sleep(2)
        results = [flow.passes_request(timeout=0.2) for _ in range(10)]
    finally:
        for sender in senders:
            sender.kill()
            sender.wait()

    refusal_count = cluster.get_metric("host-0", "blocknat_agent_refusals_total", reason="overloaded")
    assert all(results) or refusal_count > 0, \
        f"the established flow lost {results.count(False)} of 10 requests, and no flow was refused"
