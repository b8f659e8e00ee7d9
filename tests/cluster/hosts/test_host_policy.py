"""The hypervisor's own firewall rules and bandwidth limits apply to NAT traffic, also if they are added later."""

import itertools
import json
import os
import re
import socket
import time

import pytest
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Dot1AD, Dot1Q, Ether

from attachments import UdpFlow, declare_vm, get_link, receive_token, run_ip_commands, wait_for_guest
from dev_cluster import KERNEL_VERSION, wait_until
from host_rules import (BRIDGE_RULES, INTERFACE_RULES, assert_kernel_forwards, cluster, create_vm, make_nft_command,
                        make_tc_command, wait_for_path)
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact, assert_connected

__all__ = ["cluster", "create_vm"]  # Fixtures.

TRANSFER_SIZE = 20 << 20


@pytest.mark.parametrize("bridge, direction, command", [
    *(pytest.param(None, *rule, id=name) for name, rule in INTERFACE_RULES.items()),
    *(pytest.param("br0", *rule, id=f"port-{name}") for name, rule in (INTERFACE_RULES | BRIDGE_RULES).items())])
def test_new_rule_stops_its_flow_and_no_other(cluster, create_vm, bridge, direction, command):
    vm = create_vm(bridge)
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


@pytest.mark.parametrize("bridge", [None, "br0"])
def test_qdiscs_carry_every_byte_in_both_directions(cluster, create_vm, bridge):
    vm = create_vm(bridge)
    [pair] = TcpServer(cluster).open_pairs(vm.name)

    vm.run_on_host("tc qdisc add dev {interface} root tbf rate 2gbit burst 1mb latency 100ms")
    wait_for_path(cluster, "transmit")
    vm.run_on_host("ip link add shaper up type ifb;"
                   "tc qdisc add dev shaper root tbf rate 2gbit burst 1mb latency 100ms;"
                   "tc qdisc replace dev {interface} clsact; tc filter add dev {interface} ingress "
                   "protocol all u32 match u32 0 0 action mirred egress redirect dev shaper")
    wait_for_path(cluster, "gateway_port" if bridge else "user_space")
    assert_bulk_transfer_is_intact(pair)

    for device in vm.interface, "shaper":
        assert json.loads(vm.run_on_host(f"tc -json -stats qdisc show dev {device} root"))[0]["bytes"] > TRANSFER_SIZE


def test_libvirts_policer_sees_every_request(cluster, create_vm):
    vm = create_vm("br0")
    vm.run_on_host("tc qdisc replace dev {interface} clsact")
    if cluster.run_in("host-0", *f"tc filter add dev {vm.interface} ingress protocol all u32 match u32 0 0 police "
                      "rate 1gbit burst 10mb mtu 64kb drop flowid :1".split(), check=False).returncode != 0:
        pytest.skip("the kernel has no CONFIG_NET_ACT_POLICE")
    wait_for_path(cluster, "gateway_port")
    flow = UdpFlow.open(cluster, vm.name)
    assert_kernel_forwards(cluster, flow)

    for _ in range(100):
        wait_until(flow.passes_request)

    statistics = vm.run_on_host("tc -stats filter show dev {interface} ingress")
    assert int(re.findall(r"bytes (\d+) pkt", statistics)[0]) >= 100


def test_libvirt_can_replace_the_ingress_qdisc_of_an_attached_tap(cluster):
    run_ip_commands(cluster, "host-0", "tuntap add guest0 mode tap", "link set guest0 up")
    declare_vm(cluster, "guest", "10.0.1.1", "guest0")
    wait_for_path(cluster, "direct")
    if cluster.has_fast_path and KERNEL_VERSION < (6, 6):
        wait_until(lambda: "blocknat" in cluster.run_in("host-0", *"tc filter show dev guest0 ingress".split()).stdout)

    cluster.run_in("host-0", "sh", "-c", "tc qdisc del dev guest0 ingress; tc qdisc add dev guest0 ingress")

    cluster.run_cli("delete", "--yes", "vms", "guest")


def test_gateway_port_follows_the_vlan_of_its_vm(cluster, create_vm):
    if cluster.run_in("host-0", *"ip link set br0 type bridge vlan_filtering 1".split(), check=False).returncode != 0:
        pytest.skip("the kernel has no CONFIG_BRIDGE_VLAN_FILTERING")
    vm = create_vm("br0")
    flow = UdpFlow.open(cluster, vm.name)
    vm.run_on_host(make_nft_command("bridge", "forward", "ether type ip6"))
    wait_for_path(cluster, "gateway_port")

    vm.run_on_host("bridge vlan add dev {interface} vid 7 pvid untagged; bridge vlan del dev {interface} vid 1")

    wait_until(flow.passes_reply)
    assert_kernel_forwards(cluster, flow)


def test_qdisc_of_the_agents_tap_carries_every_request(cluster, create_vm):
    vm = create_vm(scheme="tap:")
    [pair] = TcpServer(cluster).open_pairs(vm.name)

    vm.run_on_host("tc qdisc add dev {interface} root tbf rate 2gbit burst 1mb latency 100ms")
    wait_for_path(cluster, "user_space")
    assert_bulk_transfer_is_intact(pair)

    assert json.loads(vm.run_on_host("tc -json -stats qdisc show dev {interface} root"))[0]["bytes"] > TRANSFER_SIZE


def test_stateful_security_group_sees_both_directions_and_survives_reloads(cluster, create_vm):
    vm = create_vm("br0")
    ruleset = ("nft 'flush ruleset; table ip guard {{ chain filter {{ type filter hook forward priority 0; policy drop;"
               " ct state established accept; tcp flags == syn accept; }}; }}'")
    vm.run_on_host("sysctl -w net.bridge.bridge-nf-call-iptables=1; " + ruleset)
    wait_for_path(cluster, "gateway_port")
    [pair] = TcpServer(cluster).open_pairs(vm.name)

    vm.run_on_host(ruleset)
    assert_connected(pair)
    cluster.run_cli("host", "reload", "host-0")
    assert_bulk_transfer_is_intact(pair)
    assert not UdpFlow(cluster, cluster.create_socket(vm.name, socket.SOCK_DGRAM)).passes_request()

    vm.run_on_host("nft delete table ip guard")
    wait_for_path(cluster, "direct")
    assert_connected(pair)
    wait_until(lambda: not vm.run_on_host("nft list tables"), description="the agent to delete its table")


def test_new_vm_keeps_the_hooks_of_the_agents_bridge_table(cluster, create_vm):
    """A frame that passes one hook of the previous table and one of the next is dropped."""
    def list_objects(kind):
        output = cluster.run_in("host-0", *"nft --json list table bridge blocknat".split()).stdout
        return [entry[kind] for entry in json.loads(output)["nftables"] if kind in entry]

    vm = create_vm("br0")
    vm.run_on_host(make_nft_command("bridge", "forward", "udp dport 1"))
    wait_for_path(cluster, "gateway_port")
    tables, rule_count = list_objects("table"), len(list_objects("rule"))

    other_vm = create_vm("br0")
    wait_for_path(cluster, "gateway_port", vm_count=2)

    assert (list_objects("table"), len(list_objects("rule"))) == (tables, rule_count)
    for name in vm.name, other_vm.name:
        wait_for_guest(cluster, name)


@pytest.mark.parametrize("bridge", [None, "br0"])
def test_rules_apply_and_flows_continue_across_a_crash_of_the_agent(cluster, create_vm, bridge):
    vm = create_vm(bridge)
    denied, allowed = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    public_endpoint = allowed.public_endpoint

    cluster.run_cli("dev", "kill", "host-0")
    vm.run_on_host(INTERFACE_RULES["netdev-ingress"][1], port=denied.server_port)
    cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: not denied.passes_request() and allowed.passes_both())
    assert_kernel_forwards(cluster, allowed)

    cluster.run_cli("dev", "kill", "host-0")
    try:
        if cluster.has_fast_path:
            wait_until(allowed.passes_both)
        assert not denied.passes_request()
    finally:
        cluster.run_cli("dev", "start", "host-0")
    wait_until(allowed.passes_reply)
    assert allowed.public_endpoint == public_endpoint


def test_rules_that_nat_traffic_does_not_pass_keep_the_direct_path(cluster, create_vm):
    vm = create_vm("br0")
    vm.run_on_host(make_nft_command("bridge", "input", "iifname {interface}") + ";"
                   + make_nft_command("netdev", "ingress device br0", "ether type ip") + ";"
                   "tc qdisc add dev {interface} root noqueue; tc qdisc replace dev {interface} clsact")

    create_vm("br0")  # The agent reads all rules before it attaches a VM.

    wait_for_path(cluster, "direct", vm_count=2)
    assert_kernel_forwards(cluster, UdpFlow.open(cluster, vm.name))


@pytest.mark.parametrize("has_agent_rules", [True, False])
def test_neighbor_with_the_same_addresses_cannot_use_a_gateway_port(cluster, create_vm, has_agent_rules):
    vm = create_vm("br0")
    neighbor = create_vm("br0", address=vm.address, gateway="lab")
    vm.run_on_host(make_nft_command("bridge", "forward", "ether type ip6"))
    wait_for_path(cluster, "gateway_port", vm_count=2)
    flow, neighbor_flow = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, neighbor.name)
    assert flow.public_endpoint[0] != neighbor_flow.public_endpoint[0]
    assert_kernel_forwards(cluster, flow)
    run_ip_commands(cluster, neighbor.name, f"link set eth0 address {get_link(cluster, vm.name, 'eth0')['address']}")
    impostor = cluster.create_socket(neighbor.name, socket.SOCK_DGRAM)
    impostor.bind(flow.client.getsockname())
    port_index = get_link(cluster, "host-0", f"bngw{get_link(cluster, 'host-0', vm.interface)['ifindex']}")["ifindex"]
    # The bridge forwards this address to the VM's gateway port.
    transit_address = (b"\x02\x63" + port_index.to_bytes(4, "big")).hex(":")
    run_ip_commands(cluster, neighbor.name, f"neigh replace 169.254.1.1 lladdr {transit_address} dev eth0")
    if not has_agent_rules:
        cluster.run_cli("dev", "pause", "host-0")
        vm.run_on_host("nft flush ruleset")

    impostor.sendto(b"forged", flow.server.getsockname())
    flow.server.sendto(b"private", flow.public_endpoint)

    try:
        assert not receive_token(impostor, b"private", timeout=0.5)
    finally:
        if not has_agent_rules:
            cluster.run_cli("dev", "resume", "host-0")
    assert not receive_token(flow.server, b"forged", timeout=0.5)
    wait_until(flow.passes_both)


def passes_frame(vm, flow, destination_address, tags):
    """Sends a request to the flow's server in a frame with the VLAN headers `tags`."""
    token = os.urandom(8)
    with vm.cluster.create_socket(vm.name, socket.SOCK_RAW, family=socket.AF_PACKET) as device:
        device.bind(("eth0", 0))
        frame = Ether(src=device.getsockname()[4].hex(":"), dst=destination_address)
        for tag in tags:
            frame /= tag
        device.send(bytes(frame / IP(src=vm.address, dst=SERVER_ADDRESS) / UDP(dport=flow.server_port) / token))
    return receive_token(flow.server, token, timeout=0.3) is not None


@pytest.mark.parametrize("bridge, command", [
    pytest.param("br0", BRIDGE_RULES["ebtables-request"][1], id="ebtables"),
    pytest.param(None, make_nft_command("netdev", "ingress device {interface}", "ether type ip udp dport {port}"),
                 id="netdev")])
def test_vlan_tag_does_not_bypass_a_rule(cluster, create_vm, bridge, command):
    vm = create_vm(bridge)
    denied, allowed = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    vm.run_on_host(command, port=denied.server_port)
    wait_for_path(cluster, "gateway_port")
    gateway_address = (b"\x02\x62" + socket.inet_aton(vm.address)).hex(":")
    port_index = get_link(cluster, "host-0", f"bngw{get_link(cluster, 'host-0', vm.interface)['ifindex']}")["ifindex"]
    transit_address = (b"\x02\x63" + port_index.to_bytes(4, "big")).hex(":")
    wait_until(lambda: passes_frame(vm, allowed, gateway_address, []))

    for address, tags in itertools.product([gateway_address, transit_address],
                                           [[Dot1Q(vlan=100)], [Dot1Q(vlan=0)], [Dot1AD(vlan=0), Dot1Q(vlan=0)]]):
        assert not passes_frame(vm, denied, address, tags), f"a frame to {address} with {tags}"


def test_vlan_tag_does_not_bypass_a_filter_on_a_host_with_an_ifb_device(cluster, create_vm):
    vm = create_vm()
    denied, allowed = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    vm.run_on_host("ip link add shaper type ifb;" + make_tc_command("ingress protocol ip", 36), port=denied.server_port)
    wait_for_path(cluster, "user_space")
    gateway_address = (b"\x02\x62" + socket.inet_aton(vm.address)).hex(":")
    wait_until(lambda: passes_frame(vm, allowed, gateway_address, []))
    wait_until(lambda: not passes_frame(vm, denied, gateway_address, []))

    for tags in [Dot1Q(vlan=100)], [Dot1Q(vlan=0)], [Dot1AD(vlan=0), Dot1Q(vlan=0)]:
        assert not passes_frame(vm, denied, gateway_address, tags), f"a frame with {tags}"

    vm.run_on_host("tc filter delete dev {interface} ingress")
    wait_for_path(cluster, "direct")


def test_path_outlasts_the_last_rule_also_after_an_earlier_deletion(cluster, create_vm):
    vm = create_vm()
    vm.run_on_host("tc qdisc add dev {interface} root tbf rate 2gbit burst 1mb latency 100ms")
    wait_for_path(cluster, "transmit")
    vm.run_on_host(INTERFACE_RULES["netdev-ingress"][1], port=9)
    wait_for_path(cluster, "gateway_port")
    vm.run_on_host("tc qdisc delete dev {interface} root")
    time.sleep(3.5)  # The qdisc's retention is over, and the agent's next poll has not come.

    deletion_time = time.monotonic()
    vm.run_on_host("nft delete table netdev guard")

    wait_for_path(cluster, "direct")
    assert time.monotonic() - deletion_time >= 3


def test_flush_of_a_bridges_entries_floods_no_request(cluster, create_vm):
    vm, neighbor = create_vm("br0"), create_vm("br0")
    vm.run_on_host(make_nft_command("bridge", "forward", "ether type ip6"))
    wait_for_path(cluster, "gateway_port", vm_count=2)
    flow = UdpFlow.open(cluster, vm.name)
    capture = cluster.create_socket(neighbor.name, socket.SOCK_DGRAM, socket.htons(0x0800), socket.AF_PACKET)

    cluster.run_cli("dev", "pause", "host-0")
    try:
        vm.run_on_host("bridge fdb flush dev br0")
        flow.client.sendto(b"private", flow.server.getsockname())
    finally:
        cluster.run_cli("dev", "resume", "host-0")

    wait_until(flow.passes_both)
    capture.setblocking(False)
    with pytest.raises(BlockingIOError):
        while True:
            assert b"private" not in capture.recv(100)


def test_rule_stops_a_vm_whose_gateway_port_waits_for_stp(cluster, create_vm):
    run_ip_commands(cluster, "host-0", "link set br0 type bridge forward_delay 3000 stp_state 1")
    vm = create_vm("br0")
    denied, allowed = UdpFlow.open(cluster, vm.name), UdpFlow.open(cluster, vm.name)
    public_endpoint = allowed.public_endpoint

    vm.run_on_host(BRIDGE_RULES["bridge-forward-request"][1], port=denied.server_port)

    wait_until(lambda: not denied.passes_request())
    wait_until(lambda: "waits for the bridge" in cluster.run_cli("diagnose", "vm", vm.name, check=False).stdout)
    assert not denied.passes_request()
    # Without STP, a port forwards once it has been set up again.
    vm.run_on_host("""ip link set br0 type bridge stp_state 0
        for command in down up; do ip link set br0 $command; done""")
    wait_until(allowed.passes_both)
    assert not denied.passes_request()
    assert allowed.public_endpoint == public_endpoint
