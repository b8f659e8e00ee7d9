"""An ICMP error or TCP reset that the host generates for a NAT packet reaches its sender or is dropped."""

import socket

import pytest
from scapy.layers.inet import IP, TCP, UDP, IPOption_RR

from attachments import UdpFlow, get_link, run_ip_commands, wait_for_guest
from guests import receives_text
from host_rules import cluster, create_vm, wait_for_path
from tcp_pairs import SERVER_ADDRESS

__all__ = ["cluster", "create_vm"]  # Fixtures.

ETH_P_IP = 0x800
# An address of the host, and one that belongs to neither the host nor a VM.
HOST_ADDRESS, OTHER_ADDRESS = "10.9.9.1", "10.9.9.2"
RULESET = """ip address add %s dev br0; sysctl net.bridge.bridge-nf-call-iptables=1 net.ipv4.icmp_ratemask=0
    nft 'table ip guard {{
      chain early {{ type filter hook prerouting priority -300; udp dport 1 reject; udp length 30 reject; }}
      chain late {{ type filter hook forward priority 0; udp length 31 reject; tcp dport 2 reject with tcp reset;
                    tcp sport 4 reject with tcp reset; }}
    }}'; iptables -A FORWARD -p udp --dport 2 -j REJECT""" % HOST_ADDRESS


def route_to_vm(cluster, vm, address):
    vm.run_on_host(f"ip route add {address} dev {{interface}}; ip neigh add {address} dev {{interface}} lladdr "
                   + get_link(cluster, vm.name, "eth0")["address"])


def route_to_host(cluster, vm, address):
    run_ip_commands(cluster, vm.name, f"route add {address} dev eth0",
                    f"neigh add {address} lladdr {get_link(cluster, 'host-0', vm.interface)['address']} dev eth0")


def open_capture(cluster, vm):
    capture = cluster.create_socket(vm.name, socket.SOCK_DGRAM, socket.htons(ETH_P_IP), family=socket.AF_PACKET)
    capture.bind(("eth0", ETH_P_IP))
    return capture


def send_packet(cluster, vm, packet):
    with cluster.create_socket(vm.name, socket.SOCK_RAW, socket.IPPROTO_RAW) as raw_socket:
        raw_socket.sendto(bytes(packet), (packet.dst, 0))


@pytest.mark.parametrize("bridge", [None, "br0"])
def test_errors_for_nat_packets_reach_no_other_vm(cluster, create_vm, bridge):
    vm = create_vm(bridge)
    neighbor = create_vm(address=vm.address, gateway="lab")
    vm.run_on_host(RULESET)
    wait_for_path(cluster, "gateway_port", 2)
    flow = UdpFlow.open(cluster, vm.name)
    for address in vm.address, SERVER_ADDRESS, OTHER_ADDRESS:
        route_to_vm(cluster, neighbor, address)
    capture = open_capture(cluster, neighbor)

    def make_header(**fields):
        return IP(**{"src": vm.address, "dst": SERVER_ADDRESS, **fields})

    requests = {
        "prerouting": make_header() / UDP(dport=1) / b"private",
        "forward": make_header() / UDP(dport=2) / b"private",
        "host address": make_header(dst=HOST_ADDRESS) / UDP(dport=1) / b"private",
        "option": make_header(options=IPOption_RR(pointer=1)) / UDP(dport=3) / b"private",
        "ttl": make_header(ttl=0) / UDP(dport=3) / b"private",
        # The reset acknowledges this number plus 1, which is "priv".
        "reset": make_header() / TCP(dport=2, seq=int.from_bytes(b"priu", "big")),
        "reset of a reply": make_header() / TCP(dport=4, seq=int.from_bytes(b"priu", "big")),
    }
    if not bridge:
        requests["foreign source"] = make_header(src=OTHER_ADDRESS) / UDP(dport=2) / b"private"
    leaks = []
    with cluster.create_socket("internet") as listener:
        listener.bind((SERVER_ADDRESS, 4))
        listener.listen()
        # The neighbor's own traffic to the host has the addresses of a request.
        route_to_host(cluster, neighbor, HOST_ADDRESS)
        send_packet(cluster, neighbor, make_header(dst=HOST_ADDRESS) / UDP(dport=3))
        for name, packet in requests.items():
            send_packet(cluster, vm, packet)
            leaks += [name] * receives_text(capture, b"priv")
    for name, udp_length in ("prerouting reply", 30), ("forward reply", 31):
        flow.server.sendto(b"private".ljust(udp_length - 8), flow.public_endpoint)
        leaks += [name] * receives_text(capture, b"priv")
    assert flow.passes_both()
    cluster.run_cli("dev", "pause", "host-0")
    try:
        vm.run_on_host(f"ip link set bngw{get_link(cluster, 'host-0', vm.interface)['ifindex']} mtu 600")
        send_packet(cluster, vm, make_header(flags="DF") / UDP(dport=3) / b"private".ljust(700))
        leaks += ["mtu"] * receives_text(capture, b"priv")
    finally:
        cluster.run_cli("dev", "resume", "host-0")

    assert leaks == []


def test_host_still_reports_errors_for_other_packets(cluster, create_vm):
    vm, peer = create_vm(), create_vm()
    for guest in vm, peer:
        guest.run_on_host("sysctl net.ipv4.conf.{interface}.forwarding=1")
        route_to_vm(cluster, guest, guest.address)
    vm.run_on_host(RULESET)
    wait_for_path(cluster, "gateway_port", 2)
    create_vm(address=peer.address, gateway="lab")
    wait_for_path(cluster, "gateway_port", 3)
    wait_for_guest(cluster, vm.name)
    route_to_host(cluster, vm, peer.address)
    route_to_host(cluster, peer, HOST_ADDRESS)

    for sender, packet in [
        (peer, IP(src=peer.address, dst=HOST_ADDRESS) / UDP(dport=3) / b"private"),
        (peer, IP(src=peer.address, dst=HOST_ADDRESS) / TCP(dport=3, seq=int.from_bytes(b"priu", "big"))),
        (vm, IP(src=vm.address, dst=peer.address, ttl=1) / UDP(dport=3) / b"private"),
        (vm, IP(src=vm.address, dst=SERVER_ADDRESS) / UDP(dport=2) / b"private"),
    ]:
        with open_capture(cluster, sender) as capture:
            send_packet(cluster, sender, packet)
            capture.settimeout(10)
            assert any(b"priv" in data for data in iter(lambda: capture.recv(2000), None))
