"""Packets above the sizes at which Linux or the NAT treats them differently."""

import contextlib
import fcntl
import os
import socket
import struct

import pytest
from scapy.layers.inet import ICMP, IP, UDP, IPerror
from scapy.layers.l2 import Ether

from attachments import declare_vm, receive_token, run_ip_commands, start_region, wait_for_guest
from dev_cluster import KERNEL_VERSION, wait_until
from endpoints import PRIVATE_ADDRESS, SERVER_ADDRESS
from known_bugs import assert_fixed
from network_namespace import IFF_NO_PI, TUNSETIFF
from raw_socket import has_fields
from tcp_pairs import TcpServer

IFF_TAP, IFF_VNET_HDR = 0x2, 0x4000
RTM_SETLINK, IFLA_GSO_IPV4_MAX_SIZE = 19, 63


def enable_big_tcp():
    """Uses netlink, because iproute2 before 6.3 lacks gso_ipv4_max_size."""
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW) as netlink:
        body = struct.pack("BxHiIIHHI", 0, 0, socket.if_nametoindex("eth0"), 0, 0, 8, IFLA_GSO_IPV4_MAX_SIZE, 196608)
        netlink.send(struct.pack("IHHII", 16 + len(body), RTM_SETLINK, 5, 1, 0) + body)
        assert netlink.recv(4096)[16:20] == bytes(4), "cannot set gso_ipv4_max_size"


@pytest.mark.skipif(KERNEL_VERSION < (6, 3), reason="IPv4 BIG TCP requires Linux 6.3")
def test_upload_with_big_tcp_is_not_dropped(create_cluster, fast_path_mode):
    cluster = start_region(create_cluster(), fast_path_mode)
    declare_vm(cluster, "web", PRIVATE_ADDRESS, "port0")
    wait_for_guest(cluster, "web")
    cluster.call_in("web", enable_big_tcp)
    [(client, server)] = TcpServer(cluster).open_pairs("web")
    server.settimeout(30)
    client.setsockopt(socket.SOL_SOCKET, 32, 4 << 20)  # SO_SNDBUFFORCE
    stream, data = server.makefile("rb"), os.urandom(1 << 20)

    for _ in range(20):
        client.sendall(data)
        assert stream.read(len(data)) == data
        drop_count = cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="malformed_offload")
        assert_fixed(drop_count == 0, f"{drop_count} packets were dropped as malformed_offload")


def test_datagram_with_fragmentation_offload_arrives(create_cluster, fast_path_mode):
    cluster = start_region(create_cluster(), fast_path_mode)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 7))
    link_header = bytes(Ether(src="52:54:00:12:34:56", dst="02:62:0a:00:00:05", type=0x800))
    headers = IP(src=PRIVATE_ADDRESS, dst=SERVER_ADDRESS) / UDP(sport=5000, dport=7)
    payload = os.urandom(4000)

    with cluster.call_in("host-0", lambda: open("/dev/net/tun", "r+b", buffering=0)) as tap:
        fcntl.ioctl(tap, TUNSETIFF, struct.pack("16sH22x", b"bn-web", IFF_TAP | IFF_NO_PI | IFF_VNET_HDR))
        run_ip_commands(cluster, "host-0", "link set bn-web up")
        declare_vm(cluster, "web", PRIVATE_ADDRESS, "bn-web")
        wait_until(lambda: tap.write(bytes(10) + link_header + bytes(headers / b"small"))
                   and receive_token(server, b"small", 0.3))

        packet = headers / payload
        pseudo_header = socket.inet_aton(PRIVATE_ADDRESS) + socket.inet_aton(SERVER_ADDRESS) + struct.pack(
            "!HH", socket.IPPROTO_UDP, len(packet[UDP]))
        packet[UDP].chksum = sum(struct.unpack("!6H", pseudo_header)) % 0xffff
        # VIRTIO_NET_HDR_F_NEEDS_CSUM and VIRTIO_NET_HDR_GSO_UDP, with fragments of 1,480 bytes.
        tap.write(struct.pack("BBHHHH", 1, 3, 42, 1480, 34, 6) + link_header + bytes(packet))

        received = None
        server.settimeout(3)
        with contextlib.suppress(TimeoutError):
            while (received := server.recv(5000)) == b"small":
                pass
    assert_fixed(received == payload, "the datagram did not arrive")


def test_icmp_error_quotes_the_identification_of_a_fragmentable_packet(endpoints):
    guest = endpoints.create_raw_socket("client")
    # The NAT's identifications are public ports, which are above this one.
    packet = IP(src=PRIVATE_ADDRESS, dst=SERVER_ADDRESS, id=0x123) / UDP(sport=5555, dport=9)

    guest.send(packet / bytes(1000))

    quote = guest.receive(lambda error: has_fields(ICMP, type=3)(error) and error[IPerror].dport == 9)[IPerror]
    assert quote.id == packet.id
