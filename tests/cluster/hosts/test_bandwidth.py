"""`max_bandwidth_per_vm`, and the sharing of a congested uplink, on both packet paths."""

import contextlib
import json
import selectors
import threading
import time

import pytest

from api_session import ApiSession
from dev_cluster import wait_until
from tcp_pairs import TcpServer

DROPS = "blocknat_agent_drops_total"
DIRECTIONS = ["outbound", "inbound"]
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
                                         *packet_path_arguments)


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
