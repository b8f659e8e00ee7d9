"""A VM owns its ports: it reuses them at once, and no other VM gets their packets."""

import itertools
import random
import socket
import struct
import time

from attachments import receive_token
from datagram_flows import DatagramFlow, open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import PORTS_PER_ADDRESS, count_leased_ports, declare_gateway, declare_vm, declare_vms, list_leases
from socket_load import DNS_PORT, Load
from tcp_pairs import SERVER_ADDRESS

SO_NO_CHECK, IP_MTU_DISCOVER, IP_PMTUDISC_DONT = 11, 10, 0
DROP_LATER_FRAGMENTS = """table ip loss { chain forward { type filter hook forward priority 0
    ip daddr 198.51.100.2 drop
    oif internet ip frag-off & 0x1fff != 0 numgen inc mod 101 == 0 drop; }; }"""


def open_flows(cluster, vm_name, server, flow_count):
    """Returns the public endpoints of the flows that reach `server`."""
    send_from_ports(cluster, vm_name, range(2000, 2000 + flow_count), server.getsockname())
    return {sender for _, sender in receive_until_idle(server, 0.6)}


def test_peers_that_send_through_a_router_outage_reach_no_other_vm(start_region):
    # `stays` returns its spare blocks. `leaves` is deleted, and the floor of `heir` is then the whole address.
    timeouts = dict(udp_timeout="2s", reuse_delay="3s")
    blog = declare_gateway("blog", 2, block_size=1024, **timeouts)
    cluster = start_region([declare_gateway("shop", 1, **timeouts), blog],
                           declare_vms(["stays", "neighbor"], "shop") + declare_vms(["leaves", "heir"], "blog"))
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    streamed_endpoints = open_flows(cluster, "stays", server, 300) | open_flows(cluster, "leaves", server, 300)
    assert len(streamed_endpoints) == 600

    def send_streams():
        for endpoint in streamed_endpoints:
            server.sendto(b"stream", endpoint)

    def list_streamed_leases():
        return {lease["id"] for gateway in ("shop", "blog") for lease in list_leases(cluster, gateway)
                if any(address == lease["address"] and lease["first_port"] <= port <= lease["last_port"]
                       for address, port in streamed_endpoints)}

    streamed_leases = list_streamed_leases()
    with repeat_in_background(send_streams, 0.25):
        cluster.run_in("router", "ip", "route", "add", "blackhole", "203.0.113.0/24")
        cluster.apply_manifest(delete=[dict(kind="vm", name="leaves")],
                               gateways=[blog | dict(min_ports_per_vm=PORTS_PER_ADDRESS)])
        time.sleep(12)  # The timeout, the reuse delay, and the time for which a VM keeps spare blocks.
        other_endpoints = open_flows(cluster, "neighbor", server, 1000) | open_flows(cluster, "heir", server, 5000)
        captures = [cluster.create_socket(name, socket.SOCK_RAW, socket.IPPROTO_UDP) for name in ("neighbor", "heir")]
        cluster.run_in("router", "ip", "route", "delete", "blackhole", "203.0.113.0/24")

        assert [next(receive_until_idle(capture), None) for capture in captures] == [None, None]
    assert len(other_endpoints) > 3000 and not other_endpoints & streamed_endpoints
    assert list_streamed_leases() == streamed_leases
    wait_until(lambda: not list_streamed_leases() >= streamed_leases, 60, "a release after the streams have ended")


def list_received_datagram_ids(cluster, vm_names, datagram_count):
    """Each VM sends fragmented datagrams without checksums. Returns the (VM index, sequence) pairs in each."""
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    clients = [open_udp_socket(cluster, name) for name in vm_names]
    for client in clients:
        client.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, 1)
        client.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
    generator = random.Random(1)
    for sequence in range(datagram_count):
        vm_index = generator.randrange(len(clients))
        # Traffic to another server must not shorten the cycle of this one's IP IDs.
        for destination in [server.getsockname()] + [("198.51.100.2", 9)] * generator.randrange(3):
            clients[vm_index].sendto(struct.pack("!HH", vm_index, sequence) * 500, destination)
        time.sleep(0.0005)
    return [set(struct.iter_unpack("!HH", payload)) for payload, _ in receive_until_idle(server)]


def test_lost_fragments_splice_no_datagrams(start_region):
    vm_names = ["first", "second"]
    cluster = start_region([declare_gateway("shop")], declare_vms(vm_names, "shop"))
    cluster.run_in("router", "nft", "-f", "-", input=DROP_LATER_FRAGMENTS)

    # Through nftables, which keeps a socket's 16-bit counter, none of these is spliced.
    datagrams = list_received_datagram_ids(cluster, vm_names, 3000)
    assert 2000 < len(datagrams) < 3000 and [ids for ids in datagrams if len(ids) > 1] == []

    # This server keeps an incomplete datagram until its timeout, as systems other than Linux do.
    cluster.run_in("internet", "sysctl", "net.ipv4.ipfrag_max_dist=0")
    datagrams = list_received_datagram_ids(cluster, vm_names, 3000)
    assert len(datagrams) > 2000 and [ids for ids in datagrams if len({vm_index for vm_index, _ in ids}) > 1] == []


def test_server_in_time_wait_accepts_every_first_syn(start_region):
    # Each VM reuses its tuples many times within the server's TIME_WAIT of 60 s.
    loads = {"timestamps": (400, 1600), "no-timestamps": (400, 1600), "short-delay": (50, 200)}
    cluster = start_region([declare_gateway("shop", 1, min_ports_per_vm=128, max_ports_per_vm=128),
                            declare_gateway("blog", 2, reuse_delay="1s")],
                           declare_vms(["timestamps", "no-timestamps"], "shop") + [declare_vm("short-delay", "blog")])
    cluster.run_in("internet", "sysctl", "net.ipv4.tcp_rfc1337=1")
    cluster.run_in("no-timestamps", "sysctl", "net.ipv4.tcp_timestamps=0")

    started = {name: Load(cluster, name, "tcp", *arguments) for name, arguments in loads.items()}

    assert {name: (load.finish(), cluster.get_kernel_counter(name, "TcpExtTCPSynRetrans"))
            for name, load in started.items()} == {
        name: ({"completed": count}, 0) for name, (_, count) in loads.items()}


def test_answered_dns_queries_do_not_exhaust_the_address(start_region):
    vm_names, query_count = ["a", "b", "c", "d"], 20_000
    cluster = start_region([declare_gateway("shop", block_size=1024, min_ports_per_vm=8192)],
                           declare_vms(vm_names, "shop"))
    for name in vm_names:  # A query from a port that the VM has used before needs no new tuple.
        cluster.run_in(name, "sysctl", "net.ipv4.ip_local_port_range=1024 65535")

    loads = [Load(cluster, name, "udp", 2500, query_count) for name in vm_names]

    assert [load.finish() for load in loads] == [{"completed": query_count}] * len(vm_names)


def test_resolver_gets_a_thousand_source_ports(start_region):
    cluster = start_region([declare_gateway("shop")], [declare_vm("resolver", "shop")])
    server_addresses = [f"198.51.100.{index}" for index in range(128, 250)]
    cluster.run_in("router", "ip", "route", "add", "198.51.100.128/25", "via", SERVER_ADDRESS)
    cluster.run_in("internet", "ip", "route", "add", "local", "198.51.100.128/25", "dev", "lo")
    servers = cluster.call_in("internet", lambda: [socket.socket(type=socket.SOCK_DGRAM) for _ in server_addresses])
    for server, address in zip(servers, server_addresses):
        server.bind((address, DNS_PORT))
        server.settimeout(10)

    query_ids = itertools.count()

    def query_every_server():
        source_ports = []
        for server, query_id in zip(servers, query_ids):
            with socket.socket(type=socket.SOCK_DGRAM) as client:
                client.settimeout(10)
                query = struct.pack("!6H", query_id, 0x0100, 0, 0, 0, 0)
                client.sendto(query, server.getsockname())
                # An earlier query arrives twice if the agent has repeated it for a stalled border.
                source = receive_token(server, query, timeout=10)
                assert source, f"query_id={query_id} did not arrive"
                server.sendto(struct.pack("!6H", query_id, 0x8100, 0, 0, 0, 0), source)
                client.recv(100)
            source_ports.append(source[1])
        return source_ports

    cluster.call_in("resolver", query_every_server)
    wait_until(lambda: count_leased_ports(cluster, "shop") >= 1024, description="1,024 ports for the resolver")
    source_ports = cluster.call_in("resolver", lambda: [port for _ in range(40) for port in query_every_server()])

    # 4,880 uniform draws from 1,024 ports give 1,015 distinct ones, with a standard deviation of 3.
    assert len(set(source_ports)) > 980


def test_vm_sends_from_its_declared_addresses_and_prefixes_only(start_region):
    cluster = start_region([declare_gateway("shop")], [
        declare_vm("node", "shop", additional_prefixes=["10.0.0.9/32", "10.8.0.0/24"]),
        declare_vm("other", "shop", address="10.0.0.6")])
    for name in "node", "other":
        cluster.run_in(name, "ip", "route", "add", "local", "10.0.0.0/8", "dev", "lo")
    server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
    declared_addresses = ["10.0.0.5", "10.0.0.9", "10.8.0.1", "10.8.0.254"]
    clients = [open_udp_socket(cluster, "node", address, 5000) for address in declared_addresses]
    spoofers = [open_udp_socket(cluster, *arguments, 5000) for arguments in [
        ("node", "10.0.0.6"), ("node", "10.8.1.0"), ("other", "10.0.0.9"), ("other", "10.8.0.1")]]

    for sender in spoofers + clients:
        sender.sendto(b"spoofed" if sender in spoofers else sender.getsockname()[0].encode(), server.getsockname())
    requests = [server.recvfrom(100) for _ in clients] + list(receive_until_idle(server, 0.5))
    for request in requests:
        server.sendto(*request)

    assert sorted(payload.decode() for payload, _ in requests) == declared_addresses
    assert [client.recv(100).decode() for client in clients] == declared_addresses
    for _, (address, port) in requests:
        leases = wait_until(lambda: cluster.get_json("lookup", f"{address}:{port}")["leases"])
        assert [vm["name"] for lease in leases for vm in lease["candidate_vms"]] == ["node"]

    # Removing a prefix ends its flows, and no others.
    kept_flow, removed_flow = DatagramFlow(cluster, "node", "10.0.0.9"), DatagramFlow(cluster, "node", "10.8.0.7")
    cluster.apply_manifest(vms=[declare_vm("node", "shop", additional_prefixes=["10.0.0.9/32"])])
    kept_flow.assert_connected()
    removed_flow.send_both_ways()
    assert [list(receive_until_idle(end, 0.5)) for end in (removed_flow.client, removed_flow.server)] == [[], []]
