"""What the hosts do when a border dies, and when the router stops returning their public addresses."""

import collections
import contextlib
import socket
import struct
import time

import pytest

from border_routing import set_static_next_hops
from datagram_streams import DatagramStreams
from dev_cluster import wait_until
from repository import BLOCKNAT

SERVER_ADDRESS = "198.51.100.1"
SILENT_SERVER_RULES = """table ip silent { chain output {
    type filter hook output priority 0; meta l4proto != udp drop; }; }"""


@pytest.mark.parametrize("agent_fault", ["pause", "kill"])
def test_flows_of_a_stopped_agent_leave_dead_borders(create_cluster, agent_fault):
    cluster = create_cluster().start("--borders", 4, "--external-routing", "--agent-argument=--fast-path=on")
    set_static_next_hops(cluster, range(4))
    with DatagramStreams(cluster, vm_names=["vm-0"], flows_per_vm=30) as streams:
        def count_requests(index):
            return cluster.get_metric(f"border-{index}", "blocknat_fast_path_packets_total", direction="outbound")

        initial_counts = [count_requests(index) for index in range(4)]
        streams.wait_for_complete_rounds()
        used_indexes = {index for index in range(4) if count_requests(index) > initial_counts[index]}
        assert len(used_indexes) >= 2
        cluster.run_cli("dev", agent_fault, "host-0")

        routed_indexes = set(range(4))
        for index in sorted(used_indexes)[:2]:
            routed_indexes.remove(index)
            set_static_next_hops(cluster, routed_indexes)
            cluster.run_cli("dev", "power-off", f"border-{index}")
            streams.wait_for_complete_rounds()


def test_unanswered_first_packets_are_repeated_twice_after_a_border_dies(create_cluster, packet_path_arguments):
    cluster = create_cluster().start("--borders", 3, *packet_path_arguments)
    captures = {protocol: cluster.create_socket("internet", socket.SOCK_RAW, protocol)
                for protocol in [socket.IPPROTO_TCP, socket.IPPROTO_UDP]}
    # Keyed by destination port, source port and the sequence number or payload. Checksums may be unfinished.
    copy_counts = collections.Counter()

    def send_first_packets():
        """No socket lives long enough to retransmit."""
        for socket_type, port in [(socket.SOCK_STREAM, 80), (socket.SOCK_DGRAM, 53), (socket.SOCK_DGRAM, 443)]:
            with socket.socket(type=socket_type | socket.SOCK_NONBLOCK) as client, contextlib.suppress(BlockingIOError):
                client.connect((SERVER_ADDRESS, port))
                client.send(struct.pack("d", time.monotonic()))

    def exchange_packets(is_done):
        deadline = time.monotonic() + 30
        while not is_done():
            assert time.monotonic() < deadline, "no SYN or no query was repeated twice"
            send_first_packets()
            time.sleep(0.02)
            for protocol, capture in captures.items():
                with contextlib.suppress(BlockingIOError):
                    while packet := capture.recv(2000):
                        identity = packet[24:28] if protocol == socket.IPPROTO_TCP else packet[28:]
                        copy_counts[int.from_bytes(packet[22:24]), packet[20:22], identity] += 1

    def list_ports(copy_count):
        return {port for (port, _, _), count in copy_counts.items() if count >= copy_count}

    for capture in captures.values():
        capture.setblocking(False)
    # Borders without replies probe each other slowly.
    with DatagramStreams(cluster, flows_per_vm=1):
        cluster.run_in("internet", "nft", SILENT_SERVER_RULES)
        cluster.call_in("vm-0", lambda: exchange_packets(lambda: len(list_ports(1) & {53, 80, 443}) == 3))
        with cluster.spawn_in("underlay", "sh", "-c", f"sleep 1; {BLOCKNAT} dev power-off border-0") as fault:
            cluster.call_in("vm-0", lambda: exchange_packets(lambda: list_ports(3) >= {53, 80}))
        assert fault.returncode == 0

    assert list_ports(2) == {53, 80}


def test_agent_knows_which_addresses_the_router_drops(cluster):
    def count_unreachable():
        return cluster.get_metric("host-0", "blocknat_agent_unreachable_addresses")

    wait_until(lambda: sum(cluster.get_metric(f"border-{index}", "blocknat_border_address_probes_total",
                                              direction="returned") for index in range(2)))
    cluster.run_in("router", *"ip route add blackhole 203.0.113.2".split())
    wait_until(lambda: count_unreachable() == 1)
    cluster.run_in("router", *"ip route delete blackhole 203.0.113.2".split())
    wait_until(lambda: count_unreachable() == 0)
    assert cluster.get_metric("host-0", "blocknat_agent_addresses_unverified") == 0
