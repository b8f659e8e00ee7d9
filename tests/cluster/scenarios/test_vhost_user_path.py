"""`blocknat sim run --packet-path vhost-user`: scenarios through blocknat-vhost."""

import pytest

from dev_cluster import can_create_namespaces
from sim_runner import run_scenario

SCENARIO = """
duration: 4s
warmup: 2s
topology:
  controllers: 1
  borders: 1
  hosts: 2
  tenants: [{name: shop, count: 4, vms: 4}]
traffic:
  - {name: web, tenants: shop, rate: 200, destinations: {count: 100}, reply_bytes: 4000}
  - {name: dns, tenants: shop, protocol: dns, rate: 50}
unsolicited: {rate: 200}
"""


@pytest.mark.skipif(not can_create_namespaces(), reason="creating network namespaces requires root")
@pytest.mark.parametrize("uplink", ["af-xdp", "dpdk"])
def test_each_uplink_carries_the_traffic_on_two_threads(tmp_path, uplink):
    (tmp_path / "scenario.yaml").write_text(SCENARIO)

    report = run_scenario(tmp_path / "scenario.yaml", tmp_path, "--packet-path", "vhost-user", "--uplink", uplink,
                          "--vhost-threads", 2)

    assert report["packet_path"] == "vhost-user"
    assert report["total"]["established"] == report["total"]["offered"] > 0
