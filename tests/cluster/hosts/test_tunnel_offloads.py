"""UDP segmentation offload in the tunnel, and the merging of TCP replies."""

import json
import os
import socket

import pytest

from dev_cluster import KERNEL_VERSION, wait_until
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 1), reason="the fast path requires Linux 6.1")

UDP_SEGMENT, IP_MTU_DISCOVER, IP_PMTUDISC_DONT, IP_PMTUDISC_DO, SO_RCVBUFFORCE = 103, 10, 0, 2, 33
SEGMENT_SIZE_LISTS = [1350] * 45, [1200, 1200, 5], [512, 1], [20] * 30


def start_cluster(create_cluster, *arguments):
    return create_cluster().start("--controllers=1", "--borders=1", "--hosts=1", *arguments)


def set_segmentation_offload(cluster, namespace, state):
    """With "off", the namespace's packets leave as they would on a wire."""
    features = ["tso", "tx-udp-segmentation", "tx-udp_tnl-segmentation", "tx-udp_tnl-csum-segmentation"]
    cluster.run_in(namespace, "ethtool", "--offload", "eth0", *(word for name in features for word in (name, state)))


def open_udp_flow(cluster):
    """Returns the connected sockets of vm-0 and of a server, which set DF as QUIC does."""
    client, server = (cluster.create_socket(name, socket.SOCK_DGRAM) for name in ("vm-0", "internet"))
    server.bind((SERVER_ADDRESS, 0))
    client.connect(server.getsockname())
    client.send(b"request")
    server.connect(server.recvfrom(100)[1])
    for end in client, server:
        end.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
        end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
    return client, server


def assert_segments_arrive(sender, receiver, sizes):
    segments = list(map(os.urandom, sizes))
    sender.setsockopt(socket.SOL_UDP, UDP_SEGMENT, sizes[0])
    sender.send(b"".join(segments))
    assert [receiver.recv(2000) for _ in segments] == segments


def count_daemon_packets(cluster, sender, receiver):
    """Returns how many packets the agent and the border's daemon handle while segments of several sizes pass."""
    def read_counts():
        return (cluster.get_metric("host-0", "blocknat_agent_packets_total"),
                cluster.get_metric("border-0", "blocknat_border_packets_total"))

    initial_counts = read_counts()
    for sizes in SEGMENT_SIZE_LISTS:
        assert_segments_arrive(sender, receiver, sizes)
    return [count - initial_count for count, initial_count in zip(read_counts(), initial_counts)]


@pytest.mark.parametrize("border_mode", ["on", "off"])
def test_udp_segments_need_no_agent(create_cluster, border_mode):
    cluster = start_cluster(create_cluster, f"--border-argument=--fast-path={border_mode}")
    client, server = open_udp_flow(cluster)

    wait_until(lambda: count_daemon_packets(cluster, client, server)[0] == 0)
    count_daemon_packets(cluster, server, client)
    client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
    wait_until(lambda: count_daemon_packets(cluster, client, server)[0] == 0, description="segments without DF")

    cluster.run_cli("dev", "kill", "host-0")
    for state in "on", "off":
        set_segmentation_offload(cluster, "host-0", state)
        for sizes in SEGMENT_SIZE_LISTS:
            assert_segments_arrive(client, server, sizes)
    assert cluster.get_metric("border-0", "blocknat_border_drops_total") == 0


@pytest.mark.skipif(KERNEL_VERSION < (7, 3), reason="the kernel may lack BPF_F_ADJ_ROOM_DECAP_L4_UDP")
def test_udp_segments_cross_a_virtual_underlay_without_a_daemon(create_cluster):
    cluster = start_cluster(create_cluster)
    client, server = open_udp_flow(cluster)

    wait_until(lambda: count_daemon_packets(cluster, client, server) == [0, 0])
    wait_until(lambda: count_daemon_packets(cluster, server, client) == [0, 0])


def test_usage_counts_the_headers_of_every_segment(create_cluster):
    cluster = start_cluster(create_cluster)
    client, server = open_udp_flow(cluster)
    packet_count = 1

    def is_sent_by_kernel():
        nonlocal packet_count
        initial_count = cluster.get_metric("host-0", "blocknat_agent_packets_total")
        assert_segments_arrive(client, server, [10] * 30)
        packet_count += 30
        return cluster.get_metric("host-0", "blocknat_agent_packets_total") == initial_count

    def find_usage():
        status = cluster.get_json("get", "vm", "vm-0").get("status", {})
        return status if status.get("outbound_packets") == packet_count else None

    wait_until(is_sent_by_kernel)

    assert wait_until(find_usage)["outbound_bytes"] == 28 * packet_count + 10 * (packet_count - 1) + len(b"request")


def start_cluster_with_single_segments(create_cluster):
    """Returns a cluster whose host receives TCP replies as from a wire."""
    cluster = start_cluster(create_cluster)
    set_segmentation_offload(cluster, "border-0", "off")
    # Like a NIC, the host's interface then receives in batches.
    cluster.run_in("underlay", "sh", "-ec", "for port in /sys/class/net/port*; do ethtool -K ${port##*/} tso off; done")
    cluster.run_in("host-0", "ethtool", "--offload", "eth0", "gro", "on")
    return cluster


def list_links(cluster, namespace, prefix):
    links = json.loads(cluster.run_in(namespace, "ip", "-json", "-stats", "link").stdout)
    return [link for link in links if link["ifname"].startswith(prefix)]


def count_received(cluster, namespace, prefix, unit="packets"):
    return sum(link["stats64"]["rx"][unit] for link in list_links(cluster, namespace, prefix))


@pytest.mark.parametrize("change", ["delete", "move_input", "move_output"])
def test_merged_replies_reach_no_foreign_device(create_cluster, change):
    cluster = start_cluster_with_single_segments(create_cluster)
    [pair] = TcpServer(cluster).open_pairs("vm-0")

    def has_pair_received_replies():
        assert_bulk_transfer_is_intact(pair)
        return count_received(cluster, "host-0", "bngrp") > 5000

    wait_until(has_pair_received_replies, timeout=60)
    cluster.run_cli("dev", "kill", "host-0")
    [link] = list_links(cluster, "host-0", "bngrp" if change == "move_output" else "bngro")
    name = link["ifname"]
    if change == "delete":
        cluster.run_in("host-0", "ip", "link", "delete", name)
    else:
        with cluster.open_namespace("internet") as namespace:
            cluster.run_in("host-0", "ip", "link", "set", name, "netns", namespace.path)
        cluster.run_in("internet", "ip", "link", "set", name, "up")
    cluster.run_in("host-0", "sh", "-ec", f"""
        ip link add other index {link["ifindex"]} type veth peer name foreign index 7777
        for name in other foreign; do ip link set $name addrgenmode none; ip link set $name up; done""")
    receiver = ("internet", name) if change == "move_output" else ("host-0", "foreign")
    initial_byte_count = count_received(cluster, *receiver, "bytes")
    assert_bulk_transfer_is_intact(pair)
    # The limit is below one segment, and allows for the multicast reports of a new link.
    assert count_received(cluster, *receiver, "bytes") - initial_byte_count < 1300


def test_tcp_replies_reach_the_guest_merged(create_cluster):
    cluster = start_cluster_with_single_segments(create_cluster)
    [pair] = TcpServer(cluster).open_pairs("vm-0")

    def count_received_packets(namespace, prefix):
        return count_received(cluster, namespace, prefix)

    def are_replies_merged():
        initial_counts = count_received_packets("host-0", "bngrp"), count_received_packets("vm-0", "eth0")
        assert_bulk_transfer_is_intact(pair)
        # The download alone has 14,500 segments.
        return (count_received_packets("host-0", "bngrp") - initial_counts[0] > 10_000
                and count_received_packets("vm-0", "eth0") - initial_counts[1] < 7000)

    def delete_pair():
        [name] = (link["ifname"] for link in list_links(cluster, "host-0", "bngro"))
        cluster.run_in("host-0", "ip", "link", "delete", name)

    wait_until(are_replies_merged, timeout=60)
    delete_pair()
    wait_until(are_replies_merged, timeout=60)
    cluster.run_cli("host", "reload", "host-0")
    wait_until(are_replies_merged, timeout=60)
    cluster.run_cli("dev", "kill", "host-0")
    wait_until(are_replies_merged, timeout=60)
    delete_pair()
    assert_bulk_transfer_is_intact(pair)
