"""The ways in which a VM's interface reaches the agent."""

import fcntl
import hashlib
import http.server
import json
import os
import pathlib
import select
import shutil
import socket
import socketserver
import struct
import subprocess
import threading

import pytest
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from attachments import declare_vm, receive_token, run_ip_commands
from dev_cluster import wait_until
from network_namespace import IFF_NO_PI, TUNSETIFF

SERVER_ADDRESS = "198.51.100.1"
PUBLIC_ADDRESS = "203.0.113.1"
IPXE_KERNEL = pathlib.Path("/boot/ipxe.lkrn")
IFF_TAP = 0x0002
ETH_P_IP = 0x0800
UDP_SEGMENT = 103


class PageHandler(http.server.BaseHTTPRequestHandler):
    """Serves an iPXE script that prints the client's address, and echoes POST bodies."""

    def do_GET(self):
        self.send_body(f"#!ipxe\necho page served to {self.client_address[0]}\n".encode())

    def do_POST(self):
        self.send_body(self.rfile.read(int(self.headers["Content-Length"])))

    def send_body(self, body):
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


@pytest.fixture(scope="module")
def cluster(shared_cluster):
    server = shared_cluster.call_in(
        "internet", lambda: socketserver.ThreadingTCPServer((SERVER_ADDRESS, 80), PageHandler))
    threading.Thread(target=server.serve_forever, daemon=True).start()
    yield shared_cluster
    server.shutdown()


def wait_for_page(cluster, vm_name):
    wait_until(lambda: PUBLIC_ADDRESS in cluster.run_in(
        vm_name, "curl", "--noproxy", "*", "-sm2", SERVER_ADDRESS, check=False).stdout, description="the page")


def assert_bulk_transfer_is_intact(cluster, vm_name, tmp_path):
    """The transfer is large enough for segmentation offload in both directions."""
    body = os.urandom(20 << 20)
    (tmp_path / "request").write_bytes(body)
    cluster.run_in(vm_name, "curl", "--noproxy", "*", "-sSm30", "-H", "Expect:", "--data-binary",
                   f"@{tmp_path}/request", "-o", tmp_path / "response", SERVER_ADDRESS)
    assert hashlib.sha256((tmp_path / "response").read_bytes()).digest() == hashlib.sha256(body).digest()


def test_agent_creates_tap_on_tenant_bridge(cluster, tmp_path):
    declare_vm(cluster, "tap-vm", "10.0.1.1", "tap:nat1")
    wait_for_page(cluster, "tap-vm")
    assert_bulk_transfer_is_intact(cluster, "tap-vm", tmp_path)

    run_ip_commands(cluster, "host-0", "link delete nat1")
    wait_until(lambda: cluster.run_in("host-0", "ip", "link", "show", "nat1", check=False).returncode == 0)


def test_tap_is_detached_while_its_bridge_is_shared(cluster):
    declare_vm(cluster, "shared-tap", "10.0.5.1", "tap:nat5")
    wait_for_page(cluster, "shared-tap")
    bridge = json.loads(cluster.run_in("host-0", "ip", "-j", "link", "show", "nat5").stdout)[0]["master"]

    run_ip_commands(cluster, "host-0", f"link add neighbor master {bridge} type veth peer name neighbor-peer")
    wait_until(lambda: "own bridge port" in cluster.run_cli("diagnose", "vm", "shared-tap", check=False).stdout)
    assert cluster.run_in("shared-tap", "ping", "-c1", "-W0.3", SERVER_ADDRESS, check=False).returncode != 0

    run_ip_commands(cluster, "host-0", "link delete neighbor")
    wait_for_page(cluster, "shared-tap")


@pytest.mark.parametrize("filters_vlans", [False, True])
def test_bridge_ports_keep_east_west_traffic_and_see_no_translated_traffic_of_others(cluster, tmp_path, filters_vlans):
    bridge = f"shop{filters_vlans:d}"
    if cluster.run_in("host-0", "ip", "link", "add", bridge, "up", "type", "bridge",
                      *["vlan_filtering", 1] * filters_vlans, check=not filters_vlans).returncode != 0:
        pytest.skip("the kernel has no CONFIG_BRIDGE_VLAN_FILTERING")
    for index in (1, 2):
        declare_vm(cluster, f"bridged-{index}", f"10.0.2.{index}", f"port{index}")
        wait_for_page(cluster, f"bridged-{index}")
        run_ip_commands(cluster, f"bridged-{index}", "route replace 10.0.2.0/24 dev eth0", "neigh flush all")
        run_ip_commands(cluster, "host-0", f"link set port{index} master {bridge}")
        if filters_vlans:
            wait_for_page(cluster, f"bridged-{index}")
            cluster.run_in("host-0", "bridge", "vlan", "add", "dev", f"port{index}", "vid", 7, "pvid", "untagged")

    with cluster.create_socket("bridged-2", socket.SOCK_DGRAM, socket.htons(ETH_P_IP), socket.AF_PACKET) as capture:
        wait_for_page(cluster, "bridged-1")
        assert_bulk_transfer_is_intact(cluster, "bridged-1", tmp_path)
        cluster.run_in("bridged-1", "ping", "-c1", "-w5", "10.0.2.2")
        while (destination := socket.inet_ntoa(capture.recv(64)[16:20])) != "10.0.2.2":
            assert destination not in (SERVER_ADDRESS, "10.0.2.1")


@pytest.mark.parametrize("index, interface", [(1, "port6"), (2, "tap:nat6")])
def test_segmented_udp_is_delivered(cluster, index, interface):
    vm_name = f"segmenting-{index}"
    declare_vm(cluster, vm_name, f"10.0.6.{index}", interface)
    wait_for_page(cluster, vm_name)
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    client = cluster.create_socket(vm_name, socket.SOCK_DGRAM)
    client.setsockopt(socket.SOL_UDP, UDP_SEGMENT, 1000)
    segments = [os.urandom(1000) for _ in range(3)]

    client.sendto(b"".join(segments), server.getsockname())

    assert [server.recv(4000) for _ in segments] == segments


def test_new_interface_with_same_name_gets_no_reply_of_old_one(cluster):
    declare_vm(cluster, "rebooted", "10.0.3.1", "port3")
    wait_for_page(cluster, "rebooted")
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 7000))
    client = cluster.create_socket("rebooted", socket.SOCK_DGRAM)
    client.sendto(b"request", server.getsockname())
    old_public_endpoint = server.recvfrom(64)[1]

    run_ip_commands(cluster, "host-0", "link delete port3")
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_unattached_vms") == 1)
    run_ip_commands(cluster, "rebooted",
                    f"link add eth0 up type veth peer name port3 netns {cluster.get_nodes()['host-0']['pid']}",
                    "address add 10.0.3.1/32 dev eth0", "route add default via 169.254.1.1 dev eth0 onlink")
    run_ip_commands(cluster, "host-0", "link set port3 up")
    wait_for_page(cluster, "rebooted")

    server.sendto(b"late reply", old_public_endpoint)
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="held_tuple") > 0)
    client.sendto(b"request", server.getsockname())
    server.sendto(b"new reply", server.recvfrom(64)[1])
    assert client.recv(64) == b"new reply"


def test_next_process_on_a_persistent_tap_gets_no_reply_of_the_previous_one(cluster):
    def open_tap():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", b"guest7", IFF_TAP | IFF_NO_PI))
        return open(descriptor, "r+b", buffering=0)

    run_ip_commands(cluster, "host-0", "tuntap add guest7 mode tap", "link set guest7 up")
    declare_vm(cluster, "persistent", "10.0.7.1", "guest7")
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 0))
    request = bytes(Ether(src="52:54:00:00:07:01", dst="02:62:0a:00:07:01") / IP(src="10.0.7.1", dst=SERVER_ADDRESS)
                    / UDP(sport=5000, dport=server.getsockname()[1]) / b"request")
    with cluster.call_in("host-0", open_tap) as tap:
        public_endpoint = wait_until(lambda: tap.write(request) and receive_token(server, b"request", timeout=0.3))
        live_flow_count = cluster.get_metric("host-0", "blocknat_agent_live_flows")

    with cluster.call_in("host-0", open_tap) as tap:
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_live_flows") < live_flow_count, timeout=10)
        server.sendto(b"late reply", public_endpoint)
        assert not select.select([tap], [], [], 0.5)[0]


@pytest.mark.skipif(not shutil.which("qemu-system-x86_64") or not IPXE_KERNEL.exists(), reason="needs QEMU and iPXE")
def test_qemu_guest_fetches_page_through_its_own_tap(cluster, tmp_path):
    run_ip_commands(cluster, "host-0", "tuntap add guest0 mode tap", "link set guest0 up")
    declare_vm(cluster, "guest", "10.0.4.2", "guest0", next_hop="10.0.4.1")
    (tmp_path / "boot.ipxe").write_text(
        "#!ipxe\nset net0/ip 10.0.4.2\nset net0/netmask 255.255.255.0\nset net0/gateway 10.0.4.1\n"
        f"ifopen net0\nchain http://{SERVER_ADDRESS}/\n")
    console_path = tmp_path / "console"
    with open(console_path, "w") as console, cluster.spawn_in(
            "host-0", "qemu-system-x86_64", "-accel", "tcg", "-nographic", "-vga", "none", "-kernel", IPXE_KERNEL,
            "-initrd", tmp_path / "boot.ipxe", "-netdev", "tap,id=nat,ifname=guest0,script=no,downscript=no",
            "-device", "virtio-net-pci,netdev=nat,romfile=", stdin=subprocess.DEVNULL, stdout=console) as guest:
        try:
            wait_until(lambda: f"page served to {PUBLIC_ADDRESS}".encode() in console_path.read_bytes(), timeout=50,
                       description="the page on the guest's console")
        finally:
            guest.terminate()
            print(console_path.read_text(errors="replace"))


def test_flow_log_names_the_vm_behind_a_public_endpoint(create_cluster, tmp_path):
    log_path = tmp_path / "flows.jsonl"
    cluster = create_cluster().start("--hosts", 1, f"--agent-argument=--flow-log={log_path}")
    gateway = {"name": "shop", "tenant": "acme", "addresses": [PUBLIC_ADDRESS], "flow_log": True}
    cluster.run_cli("apply", "--wait", "-f", "-", input=json.dumps({"gateways": [gateway]}))
    server = cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind((SERVER_ADDRESS, 7000))
    public_endpoints = {}
    for vm_name in ("vm-2", "vm-0", "vm-1"):
        cluster.create_socket(vm_name, socket.SOCK_DGRAM).sendto(b"request", server.getsockname())
        public_endpoints[vm_name] = "{}:{}".format(*server.recvfrom(64)[1])

    wait_until(lambda: log_path.exists() and log_path.read_text().count("\n") >= 2)

    del public_endpoints["vm-2"]  # Its gateway has no flow log.
    records = map(json.loads, log_path.read_text().splitlines())
    assert {record["vm"]: record["public"] for record in records} == public_endpoints
