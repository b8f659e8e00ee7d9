"""Direct egress on a running cluster whose hosts have a default route to the router."""

import pathlib
import socket

import pytest

from audit.underlay import Underlay
from dev_cluster import KERNEL_VERSION, wait_until
from repository import BLOCKNAT
from tcp_pairs import SERVER_ADDRESS

pytestmark = pytest.mark.skipif(KERNEL_VERSION < (6, 1), reason="the fast path requires Linux 6.1")

DIRECT_PACKETS = "blocknat_fast_path_direct_packets_total"
REJECTED_ADDRESSES = "blocknat_agent_rejected_egress_addresses"
REGION = """
settings: {host_timeout: 2s, egress: direct}
gateways:
  - {name: shop, tenant: acme, addresses: [203.0.113.1], reuse_delay: 30s}
vms:
  - {name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5, interface: vnet0}
  - {name: vm-1, gateway: shop, host: host-1, address: 10.0.0.6, interface: vnet0}
  - {name: vm-2, gateway: shop, host: host-2, address: 10.0.0.7, interface: vnet0}
"""


class Exchange:
    """A UDP flow of vm-0."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind((SERVER_ADDRESS, 0))
        self.client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
        self.client.connect(self.server.getsockname())
        self.server.settimeout(0.5)

    def send_request(self):
        """Returns the request's public endpoint, or None if it does not arrive."""
        self.client.send(b"request")
        try:
            return self.server.recvfrom(100)[1]
        except TimeoutError:
            return None

    def is_direct(self):
        """Completes an exchange, and returns whether its request bypassed the borders."""
        initial_count = self.cluster.get_metric("host-0", DIRECT_PACKETS)
        self.server.settimeout(10)
        self.server.sendto(b"reply", self.send_request())
        self.server.settimeout(0.5)
        assert self.client.recv(100) == b"reply"
        return self.cluster.get_metric("host-0", DIRECT_PACKETS) > initial_count


@pytest.fixture
def cluster(create_cluster, tmp_path):
    (tmp_path / "region.yaml").write_text(REGION)
    return create_cluster().start("--borders=1", "--controllers=1", "-f", tmp_path / "region.yaml")


def count_border_packets(cluster):
    return cluster.get_metric("border-0", "blocknat_fast_path_packets_total", direction="outbound")


def test_only_replies_cross_a_border_until_the_setting_changes(cluster):
    exchange = Exchange(cluster)
    wait_until(exchange.is_direct)
    public_endpoint = exchange.send_request()
    border_count = count_border_packets(cluster)

    assert exchange.is_direct()
    assert count_border_packets(cluster) == border_count

    cluster.apply_manifest(settings={"egress": "tunnel"})
    wait_until(lambda: not exchange.is_direct())
    assert exchange.send_request() == public_endpoint
    assert count_border_packets(cluster) > border_count


def test_host_uses_the_tunnel_and_says_so_while_the_fabric_rejects_its_packets(cluster):
    exchange = Exchange(cluster)
    wait_until(exchange.is_direct)

    cluster.run_in("router", "ip", "rule", "add", "iif", "fabric", "blackhole")
    wait_until(lambda: cluster.get_metric("host-0", REJECTED_ADDRESSES) == 1)

    assert not exchange.is_direct()
    assert "uses the tunnel for 1 public addresses" in (cluster.log_directory / "host-0.log").read_text()
    cluster.run_in("router", "ip", "rule", "delete", "iif", "fabric", "blackhole")
    wait_until(exchange.is_direct, timeout=30)
    assert cluster.get_metric("host-0", REJECTED_ADDRESSES) == 0


def assert_revoked_host_sends_nothing(cluster, fault):
    exchange = Exchange(cluster)
    wait_until(exchange.is_direct)

    cluster.run_cli("dev", fault, "host-0")
    assert exchange.send_request()

    def is_quarantined():
        exchange.send_request()
        return cluster.run_cli("get", "leases", "--host", "host-0").stdout.count("quarantined")

    with Underlay(cluster).drop_kernel_echoes("host-0"):
        wait_until(is_quarantined, timeout=60)
    assert exchange.send_request() is None


@pytest.mark.parametrize("fault", ["pause", "kill"])
def test_no_packet_of_a_revoked_host_leaves_once_its_block_is_quarantined(cluster, fault):
    assert_revoked_host_sends_nothing(cluster, fault)


@pytest.mark.skipif(not pathlib.Path("/proc/self/timens_offsets").exists(), reason="needs CONFIG_TIME_NS")
def test_boot_clock_offset_does_not_extend_the_permit(create_cluster, tmp_path):
    (tmp_path / "region.yaml").write_text(REGION)
    wrapper = tmp_path / "blocknat"
    wrapper.write_text(f'#!/bin/sh\nexec unshare --time --boottime 86400 --kill-child {BLOCKNAT} "$@"\n')
    wrapper.chmod(0o755)
    cluster = create_cluster(program=wrapper).start("--borders=1", "--controllers=1", "-f", tmp_path / "region.yaml")
    cluster.program = BLOCKNAT

    assert_revoked_host_sends_nothing(cluster, "kill")


def test_kernel_sends_udp_segments(cluster):
    udp_segment_option, mtu_discovery_option, always_set_df = 103, 10, 2
    exchange = Exchange(cluster)
    wait_until(exchange.is_direct)
    public_endpoint = exchange.send_request()
    segments = [bytes([index]) * 1000 for index in range(20)]
    initial_count = cluster.get_metric("host-0", "blocknat_agent_packets_total", direction="outbound")

    exchange.client.setsockopt(socket.IPPROTO_IP, mtu_discovery_option, always_set_df)  # As QUIC does.
    exchange.client.setsockopt(socket.SOL_UDP, udp_segment_option, 1000)
    exchange.client.send(b"".join(segments))

    exchange.server.settimeout(10)
    assert [exchange.server.recvfrom(2000) for _ in segments] == [(segment, public_endpoint) for segment in segments]
    assert cluster.get_metric("host-0", "blocknat_agent_packets_total", direction="outbound") == initial_count
