"""Guests that a test creates and replaces itself, on host-0 of a dev cluster."""

import contextlib
import fcntl
import os
import select
import socket
import struct

from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from attachments import UdpFlow, get_link, receive_token, run_ip_commands, wait_for_guest
from dev_cluster import wait_until
from network_namespace import IFF_NO_PI, TUNSETIFF
from repository import BINARY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS

ETH_P_IP = 0x0800
IFF_TAP = 0x0002
# The dev cluster creates no veth for a name with this prefix.
INTERFACE = "bn-web"
FIRST_MAC_ADDRESS, SECOND_MAC_ADDRESS = "02:00:00:00:00:0a", "02:00:00:00:00:0b"
# The `dev` commands that stop and continue the agent.
AGENT_FAULTS = {"running": None, "paused": ("pause", "resume"), "dead": ("kill", "start")}


class VethGuest:
    """A network namespace with the address 10.0.0.5, behind a new veth of host-0."""

    def __init__(self, cluster, namespace, interface, mac_address, options=""):
        self.cluster = cluster
        self.interface = interface
        run_ip_commands(cluster, "host-0", f"link add {interface} {options} up type veth "
                                           f"peer name eth0 address {mac_address} netns {namespace.path}")
        self.take_device(namespace)

    def take_device(self, namespace):
        """Makes this the guest in `namespace`, which has the veth's peer."""
        self.namespace = namespace
        self.capture = namespace.call(
            lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_IP)))
        namespace.run_script("ip link set eth0 up promisc on; ip address add 10.0.0.5/32 dev eth0;"
                             "ip route add default via 169.254.1.1 dev eth0 onlink")
        wait_until(lambda: get_link(self.cluster, "host-0", self.interface)["operstate"] == "UP")

    def create_flow(self):
        return UdpFlow(self.cluster, self.namespace.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))

    def open_flow(self):
        flow = self.create_flow()
        wait_until(flow.passes_both)
        wait_for_fast_path(self.cluster, flow.passes_both)
        return flow

    def captures_reply(self, flow):
        """Returns whether a reply of `flow` arrives now, or one has arrived before."""
        flow.server.sendto(b"late reply", flow.public_endpoint)
        return receives_text(self.capture, b"late reply")


def receives_text(device, text):
    while select.select([device], [], [], 0.3)[0]:
        if text in os.read(device.fileno(), 2000):
            return True
    return False


def wait_for_fast_path(cluster, passes_reply):
    def count_packets():
        return cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="inbound")

    if cluster.has_fast_path:
        initial_count = count_packets()
        wait_until(lambda: passes_reply() and count_packets() > initial_count)


@contextlib.contextmanager
def set_agent_state(cluster, agent_state):
    commands = AGENT_FAULTS[agent_state]
    if commands:
        cluster.run_cli("dev", commands[0], "host-0")
    yield
    if commands:
        cluster.run_cli("dev", commands[1], "host-0")
    wait_for_guest(cluster, "neighbor")


def open_tap(cluster):
    def open_device():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", INTERFACE.encode(), IFF_TAP | IFF_NO_PI))
        return open(descriptor, "r+b", buffering=0)

    return cluster.call_in("host-0", open_device)


class TapFlow:
    """A UDP flow of the process that has `tap` open. Every process uses the same addresses."""

    def __init__(self, cluster, tap):
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind((SERVER_ADDRESS, 0))
        self.request = self.build_request(b"request")

        def passes_both():
            tap.write(self.request)
            self.public_endpoint = receive_token(self.server, b"request", timeout=0.3)
            return self.public_endpoint and self.passes_reply(tap)

        wait_until(passes_both)
        wait_for_fast_path(cluster, passes_both)

    def build_request(self, payload):
        return bytes(Ether(src=FIRST_MAC_ADDRESS, dst="02:62:0a:00:00:05") / IP(src="10.0.0.5", dst=SERVER_ADDRESS)
                     / UDP(sport=5000, dport=self.server.getsockname()[1]) / payload)

    def passes_reply(self, tap):
        """Returns whether a reply arrives now, or one has arrived before."""
        text = f"reply from {self.server.getsockname()}".encode()
        self.server.sendto(text, self.public_endpoint)
        return receives_text(tap, text)


def attach_guest(cluster, guest_id, device, host_name="host-0", **options):
    return cluster.run_in(host_name, BINARY_DIRECTORY / "blocknat", "attach", "--guest-id", guest_id, device, **options)


def wait_for_diagnosis(cluster, text):
    wait_until(lambda: text in cluster.run_cli("diagnose", "vm", "web", check=False).stdout, description=text)
