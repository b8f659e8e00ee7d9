"""The host's prerouting, forward and postrouting chains apply to the NAT traffic of a VM without a bridge."""

import os
import re
import socket

import pytest
from scapy.layers.inet import IP, UDP, fragment

from attachments import UdpFlow, get_link, receive_token, run_ip_commands, wait_for_guest
from dev_cluster import wait_until
from host_rules import FORWARDING_RULES, assert_kernel_forwards, cluster, create_vm, wait_for_path
from repository import REPOSITORY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact, assert_connected

__all__ = ["cluster", "create_vm"]  # Fixtures.

STATEFUL_RULESET = """nft 'flush ruleset; table inet guard {{ chain filter {{ type filter hook forward priority 0;
    policy drop; ct state established, related accept; iifname "port*" accept; }}; }}'"""


def create_routed_vm(cluster, create_vm, vm_count=1, **options):
    vm = create_vm(**options)
    vm.run_on_host("iptables -A FORWARD -i {interface} -p udp --dport 1 -j DROP")
    wait_for_path(cluster, "gateway_port", vm_count)
    return vm


@pytest.mark.parametrize("direction, command", FORWARDING_RULES.values(), ids=FORWARDING_RULES)
def test_new_rule_stops_its_flow_and_no_other(cluster, create_vm, direction, command):
    vm = create_vm()
    denied, allowed = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    public_endpoint = allowed.public_endpoint
    [pair] = TcpServer(cluster).open_pairs(vm.name)
    passes = getattr(UdpFlow, f"passes_{direction}")

    vm.run_on_host(command, port=denied.server_port)

    wait_until(lambda: not passes(denied) and allowed.passes_both(), timeout=10, description="the rule to apply")
    assert_kernel_forwards(cluster, allowed)
    assert_connected(pair)
    assert not passes(denied)
    assert allowed.public_endpoint == public_endpoint


def test_stateful_firewall_passes_a_new_vms_traffic_through_reloads(cluster, create_vm):
    cluster.run_in("host-0", "sh", "-ec", STATEFUL_RULESET.format() + "; sysctl net.ipv4.conf.all.rp_filter=1")
    vm = create_vm()
    [pair] = TcpServer(cluster).open_pairs(vm.name)

    vm.run_on_host(STATEFUL_RULESET)
    assert_connected(pair)
    cluster.run_cli("host", "reload", "host-0")

    assert_bulk_transfer_is_intact(pair)
    cluster.run_in(vm.name, "ping", "-c1", "-s4000", SERVER_ADDRESS)
    assert "exceeded" in cluster.run_in(vm.name, "ping", "-c1", "-t1", SERVER_ADDRESS, check=False).stdout

    vm.run_on_host("nft delete table inet guard; sysctl net.ipv4.conf.all.rp_filter=0")
    wait_for_path(cluster, "direct")
    assert_connected(pair)
    wait_until(lambda: "iif" not in vm.run_on_host("ip rule"), description="the agent to delete its rules")
    assert vm.run_on_host("sysctl -n net.ipv4.conf.{interface}.forwarding") == "0\n"


def test_rules_for_other_interfaces_keep_the_direct_path(cluster, create_vm):
    """They have the form of Docker's and libvirt's."""
    cluster.run_in("host-0", "sh", "-ec", """
        iptables -N ISOLATION; iptables -A FORWARD -j ISOLATION; iptables -A ISOLATION -i docker0 -o br-+ -j DROP
        iptables -A FORWARD -o virbr0 -j REJECT; iptables -A INPUT -p tcp --dport 22 -j DROP
        iptables -t nat -A POSTROUTING -s 172.17.0.0/16 ! -o docker0 -j MASQUERADE
        iptables-legacy -A INPUT -p tcp --dport 22 -j DROP""")

    create_routed_vm(cluster, create_vm)
    vm = create_vm()

    wait_for_path(cluster, "direct")
    assert_kernel_forwards(cluster, UdpFlow.open(cluster, vm.name))


def test_vms_with_one_address_get_only_their_own_replies(cluster, create_vm):
    vm = create_routed_vm(cluster, create_vm)
    neighbor = create_routed_vm(cluster, create_vm, vm_count=2, address=vm.address, gateway="lab")
    flow = UdpFlow.open(cluster, vm.name)
    listener = cluster.create_socket(neighbor.name, socket.SOCK_DGRAM)
    listener.bind(flow.client.getsockname())
    neighbor.run_on_host("ip route add {address} dev {interface}; ip neigh add {address} dev {interface} lladdr "
                         + get_link(cluster, neighbor.name, "eth0")["address"])
    assert flow.passes_reply()

    cluster.run_cli("dev", "pause", "host-0")
    try:
        vm.run_on_host("ip rule delete priority 98; ip rule delete priority 98; ip rule delete priority 99;"
                       "ip rule delete priority 99")
        flow.server.sendto(b"private", flow.public_endpoint)
        assert not receive_token(listener, b"private", timeout=0.3)
    finally:
        cluster.run_cli("dev", "resume", "host-0")
    wait_until(flow.passes_both)


def test_connection_tracking_joins_no_fragments_of_vms_with_one_address(cluster, create_vm):
    cluster.run_in("host-0", "sh", "-ec", STATEFUL_RULESET.format())
    vm = create_vm()
    neighbor = create_vm(address=vm.address, gateway="lab")
    flow = UdpFlow.open(cluster, vm.name)
    datagram = IP(src=vm.address, dst=SERVER_ADDRESS, id=7) / UDP(
        sport=flow.client.getsockname()[1], dport=flow.server_port) / bytes(80)
    head, tail = fragment(datagram, 48)

    for sender, packet in (vm, head), (neighbor, tail), (vm, tail):
        with cluster.create_socket(sender.name, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw_socket:
            raw_socket.sendto(bytes(packet), (SERVER_ADDRESS, 0))
        wait_for_guest(cluster, sender.name)

    assert receive_token(flow.server, bytes(80), timeout=10) == flow.public_endpoint


@pytest.mark.parametrize("priority", [50, 1])
def test_earlier_routing_rule_of_the_host_takes_no_nat_traffic(cluster, create_vm, priority):
    vm = create_routed_vm(cluster, create_vm)
    flow = UdpFlow.open(cluster, vm.name)

    vm.run_on_host(f"ip route add blackhole default table 7; ip rule add priority {priority} iif {{interface}} table 7")
    try:
        wait_until(flow.passes_both)
        wait_until(lambda: "98:" not in vm.run_on_host("ip rule"), description="the agent to delete its old rules")
    finally:
        vm.run_on_host("ip rule delete table 7; ip route flush table 7")


def test_vm_with_an_address_of_the_host_is_refused(cluster, create_vm):
    vm = create_vm()

    vm.run_on_host("ip address add {address} dev br0; iptables -A FORWARD -i {interface}")

    wait_until(lambda: "which it uses itself" in cluster.run_cli("diagnose", "vm", vm.name, check=False).stdout)


@pytest.mark.parametrize("removal", ["nft flush ruleset", "ip rule flush priority 99"])
def test_guest_cannot_reach_another_interface_through_the_host(cluster, create_vm, removal):
    vm, target = create_routed_vm(cluster, create_vm), create_vm()
    listener = cluster.create_socket(target.name, socket.SOCK_DGRAM)
    listener.bind(("", 0))
    target.run_on_host("ip route add {address} dev {interface}; ip neigh add {address} dev {interface} lladdr "
                       + get_link(cluster, target.name, "eth0")["address"])
    host_address = get_link(cluster, "host-0", vm.interface)["address"]
    run_ip_commands(cluster, vm.name, f"route add {target.address} dev eth0",
                    f"neigh add {target.address} lladdr {host_address} dev eth0")

    cluster.run_cli("dev", "pause", "host-0")
    try:
        vm.run_on_host(removal)
        cluster.create_socket(vm.name, socket.SOCK_DGRAM).sendto(b"routed", (target.address, listener.getsockname()[1]))
        assert not receive_token(listener, b"routed", timeout=0.3)
    finally:
        cluster.run_cli("dev", "resume", "host-0")


def test_host_that_forwards_still_routes_between_its_vms(cluster, create_vm):
    vm, target = create_vm(), create_vm()
    vm.run_on_host("sysctl net.ipv4.conf.{interface}.forwarding=1; iptables -A FORWARD -i {interface}")
    wait_for_path(cluster, "gateway_port")
    listener = cluster.create_socket(target.name, socket.SOCK_DGRAM)
    listener.bind(("", 0))
    target.run_on_host("ip route add {address} dev {interface}; ip neigh add {address} dev {interface} lladdr "
                       + get_link(cluster, target.name, "eth0")["address"])
    run_ip_commands(cluster, vm.name, f"route add {target.address} dev eth0", f"neigh add {target.address} lladdr "
                    f"{get_link(cluster, 'host-0', vm.interface)['address']} dev eth0")

    cluster.create_socket(vm.name, socket.SOCK_DGRAM).sendto(b"routed", (target.address, listener.getsockname()[1]))

    assert receive_token(listener, b"routed", timeout=10)
    wait_for_guest(cluster, vm.name)


def test_guest_with_a_new_mac_address_ends_the_flows_and_obeys_the_rules(cluster, create_vm):
    vm = create_vm()
    flow, denied = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    vm.run_on_host(FORWARDING_RULES["inet-prerouting"][1], port=denied.server_port)
    wait_for_path(cluster, "gateway_port")

    gateway_address = (b"\x02\x62" + socket.inet_aton(vm.address)).hex(":")
    run_ip_commands(cluster, vm.name, f"link set eth0 address 02:{os.urandom(5).hex(':')}",
                    f"neigh replace 169.254.1.1 lladdr {gateway_address} dev eth0")

    assert not denied.passes_request()
    UdpFlow.open(cluster, vm.name)
    assert not flow.passes_reply()
    assert not denied.passes_request()


def test_redirect_to_an_ifb_beside_forwarding_rules_is_refused(cluster, create_vm):
    vm = create_routed_vm(cluster, create_vm)
    flow = UdpFlow.open(cluster, vm.name)

    vm.run_on_host("ip link add shaper up type ifb; tc qdisc replace dev {interface} clsact; tc filter add dev "
                   "{interface} ingress protocol all u32 match u32 0 0 action mirred egress redirect dev shaper")

    wait_until(lambda: "redirect to an IFB" in cluster.run_cli("diagnose", "vm", vm.name, check=False).stdout)
    assert not flow.passes_request()


@pytest.mark.parametrize("bridge", [None, "br0"])
def test_manuals_remedy_passes_a_forward_chain_that_drops(cluster, create_vm, bridge):
    commands = re.findall(r"^iptables .* -j ACCEPT$", (REPOSITORY_DIRECTORY / "docs/host-policy.md").read_text(), re.M)
    vm = create_vm(bridge)
    flow = UdpFlow.open(cluster, vm.name)
    vm.run_on_host("sysctl net.bridge.bridge-nf-call-iptables=1; iptables -P FORWARD DROP")
    wait_for_path(cluster, "gateway_port")
    assert not flow.passes_request()

    vm.run_on_host(";".join(commands))

    wait_until(flow.passes_both)
