"""The fast path follows the kernel's routes, and a border counts what it drops."""

import json
import random
import re
import select
import socket

import pytest

from attachments import UdpFlow
from border_checks import has_condition
from border_routing import find_switch_port, set_static_next_hops
from datagram_streams import DatagramStreams
from dev_cluster import wait_until

IDLE_HOST_COUNT = 3000
IP_RECVERR = 11


@pytest.fixture
def single_border(create_cluster):
    return create_cluster().start("--borders", 1, "--border-argument=--fast-path=on")


def run_commands(cluster, namespace, text):
    cluster.run_in(namespace, "ip", "-batch", "-", input=text)


def count_sent_packets(cluster, namespace, device):
    [link] = json.loads(cluster.run_in(namespace, "ip", "-json", "-stats", "link", "show", device).stdout)
    return link["stats64"]["tx"]["packets"]


def add_underlay_link(cluster, node_name, device):
    """Connects `device` of the node to the underlay switch."""
    process_id = cluster.get_nodes()[node_name]["pid"]
    run_commands(cluster, "underlay", f"link add {node_name}{device} mtu 9000 master switch up type veth "
                                      f"peer name {device} mtu 9000 netns {process_id}\n")
    run_commands(cluster, node_name, f"link set {device} up\n")


def add_unnumbered_routes(cluster, prefix_by_namespace):
    """Routes each of two namespaces' prefix to the other one, over the links `left` and `right`."""
    for number, namespace in enumerate(prefix_by_namespace, 1):
        for name in ["left", "right"]:
            cluster.run_in(namespace, "sysctl", f"net.ipv6.conf.{name}.disable_ipv6=0")
            run_commands(cluster, namespace, f"link set {name} up\naddress add fe80::{number}/64 dev {name} nodad\n")
    for gateway, (namespace, prefix) in zip(["fe80::2", "fe80::1"], prefix_by_namespace.items()):
        run_commands(cluster, namespace, f"route replace {prefix} nexthop via inet6 {gateway} dev left "
                                         f"nexthop via inet6 {gateway} dev right\n")


def assert_forwarded_in_kernel(cluster, node_name, metric_name, streams):
    def has_no_user_space_packets():
        initial_count = cluster.get_metric(node_name, metric_name)
        streams.wait_for_complete_rounds()
        return cluster.get_metric(node_name, metric_name) == initial_count
    wait_until(has_no_user_space_packets)


def test_moved_route_of_one_host_among_thousands_is_followed_at_once(single_border):
    cluster = single_border
    hosts = [{"name": f"idle-{index}", "underlay": f"100.64.{index >> 8}.{index & 255}"}
             for index in range(1, IDLE_HOST_COUNT)]
    cluster.run_cli("apply", "--yes", "-f", "-", input=json.dumps({"hosts": hosts}))
    host_address = cluster.get_nodes()["host-0"]["address"]
    add_underlay_link(cluster, "border-0", "eth1")
    # Either link answers ARP for the border, and the program leaves a link that has neither an address nor a route.
    run_commands(cluster, "border-0", "address add 192.0.2.129/30 dev eth1\n")

    with DatagramStreams(cluster, vm_names=["vm-0"]) as streams:
        for device in ["eth1", "eth0"] * 3:
            # The daemon's own packets would follow any route.
            assert_forwarded_in_kernel(cluster, "border-0", "blocknat_border_packets_total", streams)
            run_commands(cluster, "border-0", f"route replace {host_address} dev {device}\n")
            streams.wait_for_complete_rounds(25)
            initial_count = count_sent_packets(cluster, "border-0", "eth1")
            streams.wait_for_complete_rounds()

            sent_count = count_sent_packets(cluster, "border-0", "eth1") - initial_count
            assert (sent_count >= 10 * len(streams.clients)) == (device == "eth1")


def test_unnumbered_multipath_uplinks_stay_on_the_fast_path(single_border):
    cluster = single_border
    process_id = cluster.get_nodes()["border-0"]["pid"]
    for name in ["left", "right"]:
        run_commands(cluster, "router", f"link add {name} type veth peer name {name} netns {process_id}\n")
    run_commands(cluster, "border-0", "route add 203.0.113.0/24 dev nat0\n")
    add_unnumbered_routes(cluster, {"router": "203.0.113.0/24", "border-0": "0.0.0.0/0"})

    with DatagramStreams(cluster) as streams:
        assert_forwarded_in_kernel(cluster, "border-0", "blocknat_border_packets_total", streams)
        # The daemon does not count a packet that the program leaves to the kernel's routing.
        cluster.run_in("border-0", "nft", """table ip routed { chain forward {
            type filter hook forward priority 0; iifname nat0 ip daddr 198.51.100.1 drop; }; }""")
        streams.wait_for_complete_rounds()

    for namespace in ["border-0", "router"]:
        assert min(count_sent_packets(cluster, namespace, name) for name in ["left", "right"]) > 50


@pytest.mark.parametrize("selector, match", [("from 203.0.113.2", "saddr 203.0.113.2"),
                                             ("to 198.51.100.1", "daddr 198.51.100.1")])
def test_border_follows_a_routing_rule_for_some_packets(single_border, selector, match):
    cluster = single_border
    process_id = cluster.get_nodes()["border-0"]["pid"]
    run_commands(cluster, "router", f"link add second up type veth peer name second netns {process_id}\n"
                                    "address add 192.0.2.129/30 dev second\n")
    run_commands(cluster, "border-0", "link set second up\naddress add 192.0.2.130/30 dev second\n"
                                      "route add default via 192.0.2.129 table 200\n"
                                      f"rule add {selector} lookup 200\n")
    # The router accepts the selected packets only on the second link, and no others there.
    cluster.run_in("router", "nft", f"""table ip links {{ chain forward {{ type filter hook forward priority 0;
        iifname second ip {match} accept; iifname second oifname internet drop; ip {match} oifname internet drop;
        }}; }}""")

    with DatagramStreams(cluster) as streams:
        assert_forwarded_in_kernel(cluster, "border-0", "blocknat_border_packets_total", streams)


def test_border_whose_tun_device_is_down_is_withdrawn(single_border):
    run_commands(single_border, "border-0", "link set nat0 down\n")
    wait_until(lambda: has_condition(single_border, "border-0", "uplink_down"))
    run_commands(single_border, "border-0", "link set nat0 up\n")
    wait_until(lambda: has_condition(single_border, "border-0", "healthy"))


def test_agent_with_unnumbered_multipath_links_stays_on_the_fast_path(single_border):
    cluster = single_border
    nodes = cluster.get_nodes()
    for name in ["left", "right"]:
        run_commands(cluster, "host-0", f"link add {name} mtu 9000 type veth peer name {name} mtu 9000 "
                                        f"netns {nodes['border-0']['pid']}\n")
    add_unnumbered_routes(cluster, {"host-0": nodes["border-0"]["address"], "border-0": nodes["host-0"]["address"]})

    with DatagramStreams(cluster, vm_names=["vm-0"]) as streams:
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound"))
        for device in ["left", "right"]:
            run_commands(cluster, "border-0", f"route replace {nodes['host-0']['address']} via inet6 fe80::1 "
                                              f"dev {device}\n")
            assert_forwarded_in_kernel(cluster, "host-0", "blocknat_fast_path_slow_packets_total", streams)
            initial_count = cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="inbound")
            streams.wait_for_complete_rounds()
            assert cluster.get_metric("host-0", "blocknat_fast_path_packets_total",
                                      direction="inbound") >= initial_count + 10 * len(streams.clients)
            assert count_sent_packets(cluster, "border-0", device) >= 10 * len(streams.clients)


def test_xdp_forwards_jumbo_frames_through_a_restart(create_cluster):
    cluster = create_cluster().start("--borders", 1, "--external-routing", "--border-argument=--fast-path=on",
                                     "--border-argument=--xdp=on", "--agent-argument=--vm-mtu=8000")
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_fast_path_xdp_interfaces") == 2)
    set_static_next_hops(cluster, {0})
    links = [("router", "border0"), ("underlay", find_switch_port(cluster, "border-0"))]
    for namespace, device in links:
        # As on a wire: the frames have their checksums, and the far end receives XDP frames.
        cluster.run_in(namespace, *f"ethtool --offload {device} tx off gro on".split())
    for namespace, device in [("internet", "eth0"), ("router", "internet"), links[0], ("border-0", "uplink"),
                              ("vm-0", "eth0"), ("host-0", "vnet0")]:
        run_commands(cluster, namespace, f"link set {device} mtu 8000\n")

    def count_xdp_frames(device):
        output = cluster.run_in("border-0", "ethtool", "--statistics", device).stdout
        return sum(map(int, re.findall(r"xdp_redirect: (\d+)", output)))

    with DatagramStreams(cluster) as streams:
        wait_until(lambda: min(map(count_xdp_frames, ["eth0", "uplink"])) > 100)
        streams.take_loss_times()
        cluster.run_cli("dev", "kill", "border-0")
        cluster.run_cli("dev", "start", "border-0")
        wait_until(lambda: has_condition(cluster, "border-0", "healthy") and cluster.get_metric(
            "border-0", "blocknat_fast_path_packets_total", direction="inbound"))
        assert streams.take_loss_times() == []

    with cluster.create_socket("internet", socket.SOCK_DGRAM) as server, \
            cluster.create_socket("vm-0", socket.SOCK_DGRAM) as client:
        server.bind(("198.51.100.1", 0))
        client.sendto(b"", server.getsockname())
        public_endpoint, payload = server.recvfrom(1)[1], random.Random(1).randbytes(7000)
        initial_count = count_xdp_frames("uplink")
        server.sendto(payload, public_endpoint)
        assert client.recv(8000) == payload
        assert count_xdp_frames("uplink") == initial_count + 1

        # With its tunnel headers, this request exceeds the uplink's MTU.
        payload, initial_count = random.Random(2).randbytes(8000 - 28), count_xdp_frames("eth0")
        client.sendto(payload, server.getsockname())
        assert server.recv(8000) == payload
        assert count_xdp_frames("eth0") == initial_count + 1


def test_every_packet_for_a_paused_daemon_is_counted(single_border):
    cluster = single_border
    run_commands(cluster, "router", "route add 203.0.113.0/24 via 192.0.2.2\n")
    sent_count = 20_000
    initial_count = cluster.get_metric("border-0", "blocknat_border_drops_total")
    with cluster.create_socket("internet", socket.SOCK_DGRAM) as sender:
        sender.sendto(b"", ("203.0.113.1", 9))
        wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_drops_total") > initial_count)
        cluster.run_cli("dev", "pause", "border-0")
        for _ in range(sent_count):
            sender.sendto(b"", ("203.0.113.1", 9))
    cluster.run_cli("dev", "resume", "border-0")

    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_drops_total") > initial_count + sent_count)


def test_missing_route_of_a_border_is_not_reported_to_the_vm(create_cluster):
    cluster = create_cluster().start("--borders", 1, "--border-argument=--fast-path=off")
    # BIRD installs the first route. An `unreachable` rule gives the same error as a missing default route.
    run_commands(cluster, "border-0", "route add 203.0.113.0/24 dev nat0\n"
                                      "rule add to 198.51.100.7 unreachable\n"
                                      "rule add to 198.51.100.8 prohibit\n")
    flow = UdpFlow.open(cluster, "vm-0")
    flow.client.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    flow.client.sendto(b"", ("198.51.100.7", 9))
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_drops_total", reason="send_error"))

    flow.client.sendto(b"", ("198.51.100.8", 9))

    assert select.select([flow.client], [], [], 20)[0], "the prohibited destination caused no error"
    assert flow.client.recvmsg(1, 256, socket.MSG_ERRQUEUE)[3] == ("198.51.100.8", 9)
