"""`max_bandwidth_per_vm`, and the sharing of a congested uplink, on both packet paths."""

import contextlib
import json
import selectors
import socket
import threading
import time

import pytest

from api_session import ApiSession
from border_routing import find_switch_port
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS, TcpServer

DROPS = "blocknat_agent_drops_total"
FAIR_SHARE = "blocknat_agent_fair_share_bytes_per_second"
DIRECTIONS = ["outbound", "inbound"]
UPLINK_MBIT = 40
UDP_SEGMENT, SO_RCVBUFFORCE = 103, 33
REGION = {"gateways": [{"name": name, "addresses": [f"203.0.113.{index + 1}"]}
                       for index, name in enumerate(["heavy", "light"])],
          "vms": [{"name": name, "gateway": name, "host": "host-0", "address": "10.0.0.5", "interface": name}
                  for name in ["heavy", "light"]]}


class Streams:
    """A context manager whose TCP connections of one VM send as fast as they can."""

    def __init__(self, cluster, vm_name, direction, count):
        self.pairs = TcpServer(cluster).open_pairs(vm_name, count)
        self.selector = selectors.DefaultSelector()
        for pair in self.pairs:
            sender, receiver = pair if direction == "outbound" else reversed(pair)
            for end, event in (sender, selectors.EVENT_WRITE), (receiver, selectors.EVENT_READ):
                end.setblocking(False)
                self.selector.register(end, event)
        self.byte_count = 0
        self.is_stopping = False
        self.thread = threading.Thread(target=self.transfer_bytes)

    def transfer_bytes(self):
        while not self.is_stopping:
            for key, event in self.selector.select(0.1):
                with contextlib.suppress(BlockingIOError):
                    if event == selectors.EVENT_WRITE:
                        key.fileobj.send(bytes(1 << 16))
                    else:
                        self.byte_count += len(key.fileobj.recv(1 << 20))

    def __enter__(self):
        self.thread.start()
        return self

    def __exit__(self, *exception):
        self.is_stopping = True
        self.thread.join()
        for pair in self.pairs:
            for end in pair:
                end.close()


@pytest.fixture(scope="module")
def module_cluster(create_module_cluster, packet_path_arguments, tmp_path_factory):
    region_path = tmp_path_factory.mktemp("region") / "region.json"
    region_path.write_text(json.dumps(REGION))
    return create_module_cluster().start("--controllers=1", "--borders=1", "--hosts=1", "-f", region_path,
                                         f"--agent-argument=--uplink-bandwidth={UPLINK_MBIT}Mbit",
                                         *packet_path_arguments)


@contextlib.contextmanager
def shape_uplink(cluster, direction, *options):
    """Gives the host's device, or its switch port, a FIFO queue."""
    namespace, device = ("host-0", "eth0") if direction == "outbound" else (
        "underlay", find_switch_port(cluster, "host-0"))
    cluster.run_in(namespace, *f"tc qdisc add dev {device} root tbf burst 32kb latency 30ms".split(), *options)
    yield
    cluster.run_in(namespace, "tc", "qdisc", "delete", "dev", device, "root")
    wait_until(lambda: cluster.get_metric("host-0", FAIR_SHARE) == 0, description="the end of the limit")


def measure_mbit(*streams):
    start_time = time.monotonic()
    initial_counts = [entry.byte_count for entry in streams]
    time.sleep(1)
    return [8e-6 * (entry.byte_count - count) / (time.monotonic() - start_time)
            for entry, count in zip(streams, initial_counts)]


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_vm_with_one_stream_gets_its_share_beside_a_vm_with_32(module_cluster, direction):
    cluster = module_cluster
    with shape_uplink(cluster, direction, "rate", f"{UPLINK_MBIT}mbit"), \
            Streams(cluster, "heavy", direction, 32) as heavy, Streams(cluster, "light", direction, 1) as light:
        def are_shares_equal():
            rates = measure_mbit(heavy, light)
            return min(rates) > 0.3 * UPLINK_MBIT and cluster.get_metric("host-0", FAIR_SHARE, direction=direction)

        wait_until(are_shares_equal, timeout=60)
    assert cluster.get_metric("host-0", DROPS, reason="fair_share") > 0


def test_small_packets_of_one_vm_leave_another_its_share_of_the_packet_rate(module_cluster):
    cluster = module_cluster
    sink = cluster.create_socket("internet", socket.SOCK_DGRAM)
    sink.bind((SERVER_ADDRESS, 0))
    flood = f"""import socket, time
client = socket.socket(type=socket.SOCK_DGRAM)
client.setsockopt(socket.SOL_SOCKET, 32, 64 << 20)  # SO_SNDBUFFORCE
while True:
    for _ in range(60):
        client.sendto(b"", {sink.getsockname()})
    time.sleep(0.001)"""
    # Each packet costs as much as a full one, so the link carries 6,400 a second.
    with shape_uplink(cluster, "outbound", "rate", "80mbit", "mpu", "1566"), \
            Streams(cluster, "light", "outbound", 1) as light, \
            cluster.spawn_in("heavy", "/usr/bin/python3", "-c", flood) as sender:
        try:
            wait_until(lambda: 20 < measure_mbit(light)[0] < 50
                       and cluster.get_metric("host-0", FAIR_SHARE), timeout=60)
        finally:
            sender.kill()


def test_limit_applies_to_both_directions_of_one_gateway(module_cluster):
    cluster = module_cluster
    api = ApiSession(cluster)
    api.update_resource("/v1/gateways/heavy", max_bandwidth_per_vm="8Mbit")
    for direction in DIRECTIONS:
        start_time = time.monotonic()
        with Streams(cluster, "heavy", direction, 4) as limited:
            wait_until(lambda: limited.byte_count > 1_500_000)
        assert limited.byte_count < 1e6 * (time.monotonic() - start_time + 0.5)
    drop_count = cluster.get_metric("host-0", DROPS, reason="bandwidth_limit")
    assert drop_count > 0

    tenant = ApiSession(cluster, "tenant", "heavy")
    tenant.send_request("PUT", "/v1/gateways/heavy", {**api.get("/v1/gateways/heavy"), "max_bandwidth_per_vm": 0}, 403)
    api.update_resource("/v1/gateways/heavy", max_bandwidth_per_vm=0)
    drop_count = cluster.get_metric("host-0", DROPS, reason="bandwidth_limit")
    with Streams(cluster, "heavy", "outbound", 1) as unlimited:
        wait_until(lambda: unlimited.byte_count > 20_000_000)
    assert cluster.get_metric("host-0", DROPS, reason="bandwidth_limit") == drop_count


def test_limit_counts_the_headers_of_every_offloaded_segment(module_cluster):
    cluster = module_cluster
    api = ApiSession(cluster)
    api.update_resource("/v1/gateways/heavy", max_bandwidth_per_vm="100kbit")
    sink, client = (cluster.create_socket(name, socket.SOCK_DGRAM) for name in ("internet", "heavy"))
    sink.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    sink.bind((SERVER_ADDRESS, 0))
    sink.setblocking(False)
    client.connect(sink.getsockname())
    client.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1)
    start_time, byte_count = time.monotonic(), 0
    for _ in range(1000):
        client.send(bytes(64))
        time.sleep(0.002)
        with contextlib.suppress(BlockingIOError):
            while True:
                byte_count += 28 + len(sink.recv(2000))
    duration = time.monotonic() - start_time
    api.update_resource("/v1/gateways/heavy", max_bandwidth_per_vm=0)
    assert 0 < byte_count < 12_500 * (duration + 1)
