"""Bounds on the packets that a border's faults lose, and the counts of those that are lost."""

import contextlib
import json
import socket
import time

from attachments import FAST_PATH_MODES, REGION, UdpFlow, run_ip_commands
from datagram_streams import DatagramStreams
from dev_cluster import wait_until
from known_bugs import assert_fixed

pytestmark = list(FAST_PATH_MODES[0].marks)

# Sends first fragments to border-0 and later ones to border-1, as a router that hashes ports can.
SPLIT_FRAGMENTS = """
nft 'table ip split { chain marks { type filter hook prerouting priority -500;
  iifname internet ip frag-off & 0x3fff == 0x2000 meta mark set 1
  iifname internet ip frag-off & 0x1fff != 0 meta mark set 2; }; }'
ip route add default via 192.0.2.2 table 101; ip rule add fwmark 1 lookup 101
ip route add default via 192.0.2.6 table 102; ip rule add fwmark 2 lookup 102
"""


def start_cluster(cluster, *arguments, host_count=1, **settings):
    """Starts `cluster` with the VM vm-0 on host-0."""
    path = cluster.directory / "region.json"
    path.write_text(json.dumps({**REGION, "settings": settings, "vms": [
        {"name": "vm-0", "gateway": "shop", "host": "host-0", "address": "10.0.0.5", "interface": "vnet0"}]}))
    return cluster.start("--controllers=1", f"--hosts={host_count}", "-f", path, *arguments)


def cut_link(cluster, *node_names):
    addresses = ", ".join(cluster.get_nodes()[name]["address"] for name in node_names)
    cluster.run_in("underlay", "nft", f"""table bridge cut {{ chain drops {{ type filter hook forward priority 0;
        ip saddr {{ {addresses} }} ip daddr {{ {addresses} }} drop; }}; }}""")


def count_datagrams(receiver, size, timeout):
    """Counts the datagrams of `size` bytes until none arrives for `timeout` seconds."""
    count = 0
    receiver.settimeout(timeout)
    with contextlib.suppress(TimeoutError):
        while True:
            count += len(receiver.recv(size + 1)) == size
    return count


def test_paused_border_counts_each_lost_packet(create_cluster):
    cluster = start_cluster(create_cluster(), "--borders=1", "--border-argument=--fast-path=off",
                            "--agent-argument=--fast-path=off")
    flow = UdpFlow.open(cluster, "vm-0")
    flow.server.setsockopt(socket.SOL_SOCKET, 33, 64 << 20)  # SO_RCVBUFFORCE
    destination, burst_count, burst_size = flow.server.getsockname(), 2500, 40

    def count_drops():
        return (cluster.get_metric("border-0", "blocknat_border_drops_total")
                + cluster.get_metric("host-0", "blocknat_agent_drops_total"))

    initial_count = count_drops()
    cluster.run_cli("dev", "pause", "border-0")
    for _ in range(burst_count):
        for _ in range(burst_size):
            flow.client.sendto(bytes(1400), destination)
        time.sleep(0.001)
    time.sleep(0.5)
    cluster.run_cli("dev", "resume", "border-0")

    lost_count = burst_count * burst_size - count_datagrams(flow.server, 1400, timeout=3)
    assert lost_count > 0
    wait_until(lambda: count_drops() - initial_count >= 0.9 * lost_count, description=f"{lost_count} counted drops")


def test_fragmented_replies_arrive_while_one_link_between_borders_is_cut(create_cluster):
    cluster = start_cluster(create_cluster(), "--borders=3")
    flow = UdpFlow.open(cluster, "vm-0")
    cluster.run_in("router", "sh", "-ec", SPLIT_FRAGMENTS)
    flow.client.setsockopt(socket.SOL_SOCKET, 33, 8 << 20)  # SO_RCVBUFFORCE

    def passes_all_replies():
        for _ in range(40):
            flow.server.sendto(bytes(3000), flow.public_endpoint)
        return count_datagrams(flow.client, 3000, timeout=1) == 40

    wait_until(passes_all_replies)

    cut_link(cluster, "border-0", "border-1")
    time.sleep(3)

    wait_until(flow.passes_both)
    # A border's stall changes the reassembly borders, which can lose one round.
    wait_until(lambda: all(passes_all_replies() for _ in range(3)), 30, "3 complete rounds in a row during the cut")


def test_crash_loses_no_packet_to_a_prefix_with_a_route(create_cluster):
    cluster = start_cluster(create_cluster(), "--borders=1", "--border-argument=--fast-path=on")
    flow = UdpFlow.open(cluster, "vm-0")
    cluster.run_cli("dev", "kill", "border-0")
    # As on an installed border, the daemon now creates the device itself.
    run_ip_commands(cluster, "border-0", "link delete nat0")
    run_ip_commands(cluster, "border-0", "route add 198.51.7.0/24 via 192.0.2.1")
    cluster.run_cli("dev", "start", "border-0")

    def count_kernel_packets():
        with contextlib.suppress(OSError):  # The monitoring server is not listening yet.
            return cluster.get_metric("border-0", "blocknat_fast_path_packets_total", direction="outbound")

    initial_count = wait_until(lambda: flow.passes_request() and count_kernel_packets())
    wait_until(lambda: flow.passes_request() and count_kernel_packets() > initial_count + 20)

    cluster.run_cli("dev", "kill", "border-0")
    wait_until(lambda: cluster.get_nodes()["border-0"]["state"] != "running")

    assert_fixed(flow.passes_request(timeout=2), "the request did not arrive")


def test_direct_egress_avoids_a_new_next_hop_that_drops_packets(create_cluster):
    cluster = start_cluster(create_cluster(), "--borders=1", egress="direct")
    first_next_hop = cluster.run_in("host-0", "ip", "route", "show", "default").stdout.split()[2]
    second_next_hop = cluster.get_nodes()["controller-0"]["address"]  # It does not forward.

    with DatagramStreams(cluster, flows_per_vm=32, vm_names=["vm-0"]) as streams:
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_fast_path_direct_packets_total"))
        streams.take_loss_times()
        run_ip_commands(cluster, "host-0", f"route replace default nexthop via {first_next_hop} "
                                           f"nexthop via {second_next_hop}")
        time.sleep(2)
        loss_count = len(streams.take_loss_times())

    assert_fixed(loss_count == 0, f"{loss_count} datagrams were lost")
