"""Guests that migrate between the hosts of a dev cluster, with Linux's network stack.

A guest's eth0 is a port of a bridge in a namespace of its own. That bridge has a port toward each host, of which
only one forwards, so a switchover takes microseconds and the guest notices nothing.
"""

import contextlib
import json
import os
import socket
import struct
import subprocess

import pytest

from attachments import REGION, UdpFlow
from dev_cluster import wait_until
from network_namespace import NetworkNamespace
from tcp_pairs import SERVER_ADDRESS, assert_connected

PACKET_PATHS = ["kernel", "user-space"]
ICMP_ECHO_REQUEST, ICMP_ECHO_REPLY = 8, 0
RECORD_METRIC = "blocknat_agent_migration_records_total"


def assert_reset(connection, timeout=20):
    connection.settimeout(timeout)
    with pytest.raises(ConnectionResetError):
        connection.recv(1)


class MigratingGuest:
    def __init__(self, region, name, host, address, gateway, hosts, guest_id):
        self.region, self.cluster = region, region.cluster
        self.name, self.host, self.address, self.gateway = name, host, address, gateway
        self.guest_id = guest_id
        self.interface = f"bn-{name}"  # The dev cluster creates no device for this name.
        self.namespace = region.stack.enter_context(NetworkNamespace.create())
        self.switch = region.stack.enter_context(NetworkNamespace.create())
        self.switch.run_script(f"""
            ip link add br0 up type bridge ageing_time 0 mcast_snooping 0
            ip link add guest up master br0 type veth peer name eth0 netns {self.namespace.path}""")
        self.namespace.run_script(f"""
            ip link set eth0 up
            ip address add {address}/32 dev eth0
            ip route add default via 169.254.1.1 dev eth0 onlink""")
        for other_host in hosts:
            self.connect_host(other_host)
        self.switch_host(host)

    def connect_host(self, host):
        self.cluster.run_in(host, "ip", "link", "add", self.interface, "up", "type", "veth", "peer", "name", host,
                            "netns", self.switch.path)
        if self.guest_id:
            self.cluster.run_in(host, "ip", "link", "property", "add", "dev", self.interface, "altname",
                                f"blocknat-guest.{self.guest_id}")
        # A port starts to forward when the bridge notices its carrier, so the guest is cut off meanwhile.
        self.switch.run_script(f"""
            bridge link set dev guest state 0
            ip link set {host} master br0 up
            until bridge link show dev {host} | grep -q 'state forwarding'; do sleep 0.01; done
            bridge link set dev {host} state 0
            bridge link set dev guest state 3""")

    def switch_host(self, host):
        """The guest runs on `host` from now on."""
        commands = f"link set dev {self.host} state 0\nlink set dev {host} state 3\n"
        self.switch.call(lambda: subprocess.run(["bridge", "-batch", "-"], input=commands, text=True, check=True))
        self.host = host

    def build_declaration(self, host):
        return {"name": self.name, "gateway": self.gateway, "host": host, "address": self.address,
                "interface": self.interface} | ({"guest_id": self.guest_id} if self.guest_id else {})

    def declare_host(self, host, *options, check=True):
        """Without --yes, so it fails if the change would end flows."""
        return self.cluster.run_cli("apply", "-f", "-", *options, check=check,
                                    input=json.dumps({"vms": [self.build_declaration(host)]}))

    def migrate(self, host, *options, check=True):
        return self.cluster.run_cli("vm", "migrate", self.name, "--host", host, *options, check=check)

    def start_migration(self, host):
        """Returns the Popen of `vm migrate`."""
        return subprocess.Popen([self.cluster.program, "vm", "migrate", self.name, "--host", host],
                                env=self.cluster.environment, stdout=subprocess.DEVNULL)

    def announce_host(self, host, *, wait=True):
        self.cluster.run_cli("vm", "announce-migration", self.name, "--host", host, *["--wait"] * wait)

    def list_moves(self):
        return self.cluster.get_json("get", "vms", self.name)["status"]["moves"]

    def wait_for_switch(self):
        wait_until(lambda: [move["phase"] for move in self.list_moves()] == ["switched"], description="the seal")

    def create_socket(self, socket_type=socket.SOCK_STREAM, protocol=0):
        created = self.namespace.call(lambda: socket.socket(socket.AF_INET, socket_type, protocol))
        created.settimeout(10)
        return created

    def open_udp_flow(self):
        flow = UdpFlow(self.cluster, self.create_socket(socket.SOCK_DGRAM))
        wait_until(flow.passes_both, description=f"a UDP flow of {self.name}")
        return flow

    def open_tcp_pairs(self, count=1):
        with self.cluster.create_socket("internet") as listener:
            listener.bind((SERVER_ADDRESS, 0))
            listener.listen()
            return self.namespace.call(lambda: [
                (socket.create_connection(listener.getsockname(), timeout=10), listener.accept()[0])
                for _ in range(count)])


class EchoFlow:
    """ICMP echoes with one identifier. `public_endpoint` is the address and the identifier that the server sees."""

    def __init__(self, guest):
        self.client = guest.create_socket(socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self.server = guest.cluster.create_socket("internet", socket.SOCK_RAW, socket.IPPROTO_ICMP)
        self.public_endpoint = None
        wait_until(self.passes_both, description=f"an echo reply to {guest.name}")

    @staticmethod
    def receive_echo(receiver, icmp_type, token):
        receiver.settimeout(0.3)
        with contextlib.suppress(TimeoutError):
            while True:
                packet, (address, _) = receiver.recvfrom(100)
                if packet[20] == icmp_type and packet.endswith(token):
                    return address, packet[24:26]

    def passes_both(self):
        token = os.urandom(8)
        checksum = ~(sum(struct.unpack("!4H", token)) + (ICMP_ECHO_REQUEST << 8) + 7) % 0xffff + 1
        self.client.sendto(struct.pack("!BBHHH", ICMP_ECHO_REQUEST, 0, checksum, 7, 0) + token, (SERVER_ADDRESS, 0))
        self.public_endpoint = self.receive_echo(self.server, ICMP_ECHO_REQUEST, token) or self.public_endpoint
        return self.receive_echo(self.client, ICMP_ECHO_REPLY, token) is not None


class GuestFlows:
    """TCP, UDP and ICMP flows of one guest."""

    def __init__(self, guest, tcp_count=3):
        self.datagram_flows = [guest.open_udp_flow(), EchoFlow(guest)]
        self.public_endpoints = [flow.public_endpoint for flow in self.datagram_flows]
        self.tcp_pairs = guest.open_tcp_pairs(tcp_count)

    def assert_kept(self):
        # The server sends first, as to an idle reader.
        wait_until(self.datagram_flows[0].passes_reply, description="a reply on the UDP flow")
        for flow in self.datagram_flows:
            wait_until(flow.passes_both)
        assert [flow.public_endpoint for flow in self.datagram_flows] == self.public_endpoints
        for client, server in self.tcp_pairs:
            assert_connected((server, client))


class MigrationRegion:
    """A started cluster with the gateways of REGION and no VM. Use it as a context manager."""

    def __init__(self, cluster, packet_path, host_count=3, controller_count=3, settings=None, **gateway_fields):
        self.cluster, self.packet_path = cluster, packet_path
        self.hosts = [f"host-{index}" for index in range(host_count)]
        self.stack = contextlib.ExitStack()
        self.guest_count = 0
        cluster.has_fast_path = packet_path == "kernel"
        manifest = {"gateways": [gateway | gateway_fields for gateway in REGION["gateways"]],
                    "settings": settings or {}}
        region_path = cluster.directory / "region.json"
        region_path.write_text(json.dumps(manifest))
        cluster.start(f"--controllers={controller_count}", "--borders=2", f"--hosts={host_count}", "-f", region_path,
                      f"--agent-argument=--fast-path={'on' if packet_path == 'kernel' else 'off'}")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stack.close()

    def add_guest(self, host="host-0", address="10.0.0.5", gateway="shop", hosts=None, has_guest_id=False):
        """Returns a declared guest that can migrate to `hosts`, by default to any."""
        self.guest_count += 1
        name = f"guest{self.guest_count}"
        guest = MigratingGuest(self, name, host, address, gateway, hosts or self.hosts, name if has_guest_id else None)
        guest.declare_host(host, "--wait")
        return guest
