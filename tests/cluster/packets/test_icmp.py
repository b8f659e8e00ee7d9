"""ICMP echo, ICMP errors and path MTU discovery."""

import errno
import socket

import pytest
from scapy.layers.inet import ICMP, IP, TCP, UDP, IPerror, UDPerror

from border_checks import assert_border_errors_reach_vm
from endpoints import (PRIVATE_ADDRESS, PUBLIC_ADDRESS, SERVER_ADDRESS, Endpoints,
                       exchange_datagram, raw_ports, server_ports)
from raw_socket import has_fields, has_payload

IP_MTU = 14


def test_pings_with_equal_and_different_ids_get_their_own_replies(endpoints):
    vm_addresses = {"client": PRIVATE_ADDRESS, "neighbor": "10.0.0.6", "other-tenant": PRIVATE_ADDRESS}
    raw_sockets = {name: endpoints.create_raw_socket(name) for name in vm_addresses}
    for name, address in vm_addresses.items():
        for identifier in 7, 8:
            raw_sockets[name].send(IP(src=address, dst=SERVER_ADDRESS) / ICMP(id=identifier) / f"{name} {identifier}")

    for name, raw_socket in raw_sockets.items():
        replies = [raw_socket.receive(has_fields(ICMP, type=0))[ICMP] for _ in range(2)]
        assert {(reply.id, reply.load.decode()) for reply in replies} == {(7, f"{name} 7"), (8, f"{name} 8")}
        raw_socket.assert_not_received(has_fields(ICMP, type=0))


def test_port_unreachable_reaches_the_vm_socket(endpoints):
    client = endpoints.create_socket("client", socket.SOCK_DGRAM)
    client.connect((SERVER_ADDRESS, next(server_ports)))
    client.send(b"request")

    with pytest.raises(ConnectionRefusedError):
        client.recv(10)


def test_port_unreachable_from_the_vm_reaches_the_server_socket(endpoints):
    client, server = endpoints.create_socket("client", socket.SOCK_DGRAM), endpoints.create_server(socket.SOCK_DGRAM)
    server.connect(exchange_datagram(client, server))
    client.close()
    server.send(b"reply")

    with pytest.raises(ConnectionRefusedError):
        server.recv(10)


def test_fragmentation_needed_reaches_only_the_sender_with_its_header_restored(private_endpoints):
    endpoints = private_endpoints
    # Some kernels accept no path MTU below 1,280.
    endpoints.cluster.run_in("router", "ip", "link", "set", "internet", "mtu", 1300)
    raw_client, *others = map(endpoints.create_raw_socket, ["client", "neighbor", "other-tenant"])
    client = endpoints.create_socket("client", socket.SOCK_DGRAM)
    client.connect((SERVER_ADDRESS, next(server_ports)))
    client.send(bytes(1400))

    error = raw_client.receive(has_fields(ICMP, type=3, code=4, nexthopmtu=1300))
    assert (error[IPerror].src, error[UDPerror].sport) == client.getsockname()
    for other in others:
        other.assert_not_received(has_fields(ICMP))
    assert client.getsockopt(socket.IPPROTO_IP, IP_MTU) == 1300


def test_error_that_the_router_returns_to_the_sending_border_reaches_the_vm(create_cluster):
    assert_border_errors_reach_vm(create_cluster().start("--borders", 1))


def test_error_that_quotes_no_flow_is_dropped(endpoints):
    raw_client, raw_server = endpoints.create_raw_socket("client"), endpoints.create_raw_socket("internet")
    client, server = endpoints.create_socket("client", socket.SOCK_DGRAM), endpoints.create_server(socket.SOCK_DGRAM)
    _, public_port = exchange_datagram(client, server)
    quoted = IP(src=PUBLIC_ADDRESS, dst=SERVER_ADDRESS) / UDP(sport=public_port, dport=next(raw_ports)) / b"forged"
    raw_server.send(IP(src=SERVER_ADDRESS, dst=PUBLIC_ADDRESS) / ICMP(type=3, code=3) / quoted)

    raw_client.assert_not_received(has_payload(b"forged"))


@pytest.fixture
def small_mtu_endpoints(create_cluster, region_arguments):
    """A 1,500-byte packet does not fit the tunnel of this cluster."""
    with Endpoints(create_cluster().start(*region_arguments, "--underlay-mtu", 1500)) as created:
        yield created


def test_mss_is_clamped_to_the_tunnel_in_both_directions(small_mtu_endpoints):
    raw_sockets = [small_mtu_endpoints.create_raw_socket(name) for name in ["client", "internet"]]
    small_mtu_endpoints.open_connection("client")

    tunnel_overhead = 20 + 8 + 24
    for raw_socket in raw_sockets:
        assert dict(raw_socket.receive(has_fields(TCP))[TCP].options)["MSS"] == 1460 - tunnel_overhead


@pytest.mark.parametrize("direction", [1, -1], ids=["outbound", "inbound"])
def test_full_size_packet_with_df_is_delivered_or_its_sender_is_told(small_mtu_endpoints, direction):
    client = small_mtu_endpoints.create_socket("client", socket.SOCK_DGRAM)
    server = small_mtu_endpoints.create_server(socket.SOCK_DGRAM)
    server.connect(exchange_datagram(client, server))
    client.connect(server.getsockname())
    sender, receiver = (client, server)[::direction]
    payload = b"x" * 1472
    sender.send(payload)

    sender.settimeout(1)
    with pytest.raises(OSError) as raised:
        sender.recv(1)
    if raised.value.errno == errno.EMSGSIZE:
        sender.send(payload)  # The kernel now fragments to the reported MTU.
    assert receiver.recv(2000) == payload
