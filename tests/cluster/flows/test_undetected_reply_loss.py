"""A stream that never pauses reaches no other VM after a fault that let other packets through (S10)."""

import itertools
import json
import socket
import time

import pytest
from datagram_flows import open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import (PORTS_PER_ADDRESS, declare_gateway, declare_vm, list_leases, wait_for_floors,
                         wait_until_connected)
from tcp_pairs import SERVER_ADDRESS

GATEWAY = declare_gateway("shop", block_size=1024, udp_timeout="4s", icmp_timeout="1s", reuse_delay="3s")
# Without any VM, host-0 would probe only every 5 s, and release its block that much later.
OTHER_GATEWAY = declare_gateway("blog", 2, reuse_delay="3s")
VMS = [declare_vm("old", "shop"), declare_vm("new", "shop", "host-1"), declare_vm("blog", "blog")]
FAULT_DURATION = 15
UDP_PAYLOAD_OFFSET = 28
# The parity of the port that varies selects the flows, like the hash of a bond with a dead member.
DEAD_BOND_MEMBER_RULES = "; ".join(f"oifname border0 ip daddr {GATEWAY['addresses'][0]} {match} & 1 == 1 drop"
                                   for match in ("udp dport", "udp dport 862 udp sport"))


def add_fault_table(cluster, namespace, rules):
    """Applies `rules` to the packets that the router or the underlay forwards, and returns the table's name."""
    table, hook = "ip fault", "forward"
    if namespace == "underlay":
        links = json.loads(cluster.run_in(namespace, "ip", "-json", "link", "show", "type", "veth").stdout)
        devices = ", ".join(f'"{link["ifname"]}"' for link in links)
        table, hook = "netdev fault", f"ingress devices = {{ {devices} }}"
    chain = f"chain rules {{ type filter hook {hook} priority 0; {rules}; }}"
    cluster.run_in(namespace, "nft", f"table {table} {{ {chain}; }}")
    return table


def count_misdeliveries(create_cluster, tmp_path, border_count, rules, payload_size=0, extra_address_count=0,
                        namespace="router", gateway=GATEWAY, add_fault=lambda cluster: None):
    """Deletes the VM `old` while `rules` in `namespace` drop its streams, and returns how many then reach `new`."""
    extra_gateways = [declare_gateway(f"extra-{index}", 10 + index) for index in range(extra_address_count)]
    gateways = [gateway, OTHER_GATEWAY, *extra_gateways]
    vms = VMS + [declare_vm(gateway["name"], gateway["name"]) for gateway in extra_gateways]
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=gateways, vms=vms)))
    cluster = create_cluster().start("--hosts", 2, "--borders", border_count, "--controllers", 1, "-f", manifest_path)
    wait_for_floors(cluster, gateways, vms)
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    sender = open_udp_socket(cluster, "new")
    scanner = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    lease_ids = {lease["id"] for lease in list_leases(cluster, "shop") if lease["host"] == "host-0"}
    send_from_ports(cluster, "old", range(2000, 2060), server.getsockname())
    endpoints = {endpoint for _, endpoint in receive_until_idle(server, 0.3)}

    def send_round():
        for endpoint in list(endpoints):
            server.sendto((b"%d" % endpoint[1]).ljust(payload_size), endpoint)
        for port in range(1, 9):
            scanner.sendto(b"scan", (GATEWAY["addresses"][0], port))

    def capture_stream_ports(capture):
        packets = itertools.islice(receive_until_idle(capture, 0.5), 200)
        return {int(packet[UDP_PAYLOAD_OFFSET:]) for packet, _ in packets}

    with (repeat_in_background(send_round, 0.1),
          repeat_in_background(lambda: sender.sendto(b"request", (SERVER_ADDRESS, 9)), 0.005)):
        time.sleep(2)
        table = add_fault_table(cluster, namespace, rules)
        add_fault(cluster)
        # A stream that still arrives would keep the block leased.
        arriving_ports = capture_stream_ports(cluster.create_socket("old", socket.SOCK_RAW, socket.IPPROTO_UDP))
        endpoints -= {endpoint for endpoint in endpoints if endpoint[1] in arriving_ports}
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")],
                               gateways=[gateway | dict(min_ports_per_vm=PORTS_PER_ADDRESS)])
        deadline = time.monotonic() + FAULT_DURATION
        while time.monotonic() < deadline and any(lease["id"] in lease_ids for lease in list_leases(cluster, "shop")):
            time.sleep(0.3)
        cluster.run_in(namespace, "nft", f"delete table {table}")
        wait_until_connected(cluster, "new")
        # The old block is the last one of `new`, unless its streams have resumed in time to keep it on host-0.
        wait_until(lambda: len(list_leases(cluster, "shop")) == PORTS_PER_ADDRESS // gateway["block_size"], 60,
                   "a lease on every block")
        capture = cluster.create_socket("new", socket.SOCK_RAW, socket.IPPROTO_UDP)
        send_from_ports(cluster, "new", range(2000, 62000), server.getsockname())
        return len(capture_stream_ports(capture))


def test_outage_beyond_a_router_that_reports_it(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 2, (
        "iifname internet drop; oifname internet limit rate 2/second reject with icmp net-unreachable; "
        "oifname internet drop"))
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_border_restarts_with_an_empty_disk_during_an_outage_beyond_the_router(create_cluster, tmp_path):
    def restart_border(cluster):
        cluster.run_cli("dev", "kill", "border-0")
        cluster.run_cli("dev", "start", "border-0", "--disk", "empty")

    stream_count = count_misdeliveries(create_cluster, tmp_path, 1, "iifname internet drop", add_fault=restart_border)
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_router_drops_the_replies_toward_one_border(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 4,
                                       f"oifname border0 ip daddr {GATEWAY['addresses'][0]} drop")
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_router_drops_half_of_the_flows_toward_one_border(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 2, DEAD_BOND_MEMBER_RULES)
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_short_hold_on_a_host_with_many_addresses(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 4, DEAD_BOND_MEMBER_RULES, extra_address_count=8)
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_hold_within_the_transit_time_on_a_host_with_many_addresses(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 4, DEAD_BOND_MEMBER_RULES, extra_address_count=8,
                                       gateway=GATEWAY | dict(udp_timeout="3s", reuse_delay="1s"))
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


def test_router_drops_only_large_packets(create_cluster, tmp_path):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 1, "oifname border0 meta length > 1000 drop", 1200)
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"


@pytest.mark.parametrize("match", ["udp sport & 1 == 0", "ip length > 1500"], ids=["path", "mtu"])
def test_underlay_drops_some_tunnel_packets(create_cluster, tmp_path, match):
    stream_count = count_misdeliveries(create_cluster, tmp_path, 2, f"udp dport 6081 {match} drop", 1472,
                                       namespace="underlay")
    assert stream_count == 0, f"stream_count={stream_count} of the VM old reached the VM new"
