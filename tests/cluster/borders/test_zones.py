"""Five borders in three zones, of which the first has more than a third."""

import json

import pytest

from dev_cluster import wait_until
from tcp_pairs import TcpServer, assert_connected

BORDER_ZONES = {"border-0": "a", "border-1": "a", "border-2": "b", "border-3": "b", "border-4": "c"}
HOST_ZONES = {"host-0": "a", "host-1": "b", "host-2": "c"}


def declare_nodes(cluster, zones):
    nodes = cluster.get_nodes()
    return [dict(name=name, underlay=nodes[name]["address"], zone=zone) for name, zone in zones.items()]


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster().start("--borders", len(BORDER_ZONES))
    result = cluster.apply_manifest(borders=declare_nodes(cluster, BORDER_ZONES),
                                    hosts=declare_nodes(cluster, HOST_ZONES))
    assert "zone" not in result.stderr
    return cluster


def count_outbound_packets(cluster):
    return {name: sum(cluster.get_metric(name, metric, direction="outbound")
                      for metric in ["blocknat_border_packets_total", "blocknat_fast_path_packets_total"])
            for name in BORDER_ZONES}


def list_sending_zones(cluster, pairs):
    old_counts = count_outbound_packets(cluster)
    for pair in pairs:
        assert_connected(pair)
    return {BORDER_ZONES[name] for name, count in count_outbound_packets(cluster).items() if count > old_counts[name]}


def test_hosts_send_through_their_own_zone_until_its_borders_fail(cluster):
    server = TcpServer(cluster)
    for vm_name, zone in [("vm-0", "a"), ("vm-1", "b"), ("vm-3", "c")]:
        pairs = server.open_pairs(vm_name, 10)
        wait_until(lambda: list_sending_zones(cluster, pairs) == {zone}, description=f"{vm_name} to use zone {zone}")

    cluster.run_cli("dev", "power-off", "border-4")
    for pair in pairs:
        for endpoint in pair:
            endpoint.settimeout(20)
        assert_connected(pair)


def test_blocks_return_while_a_zone_is_down(cluster):
    wait_until(lambda: all(cluster.get_metric(name, "blocknat_border_witnesses") == 3 for name in BORDER_ZONES))
    wait_until(lambda: "a fence may lack 2 of" in "".join(
        path.read_text() for path in cluster.directory.glob("dev-cluster/logs/controller-*.log")))
    cluster.run_cli("dev", "power-off", "controller-0", "border-0", "border-1", "host-0")

    def count_fencing_blocks():
        return json.loads(cluster.run_cli("status", "-o", "json", check=False).stdout)["blocks"]["fencing"]

    wait_until(lambda: cluster.run_cli("get", "gateways", check=False).returncode == 0)
    cluster.run_cli("delete", "vm", "vm-0", "vm-2", "--yes")
    cluster.run_cli("delete", "host", "host-0", "--yes")
    wait_until(count_fencing_blocks)
    wait_until(lambda: cluster.run_cli("border", "confirm-down", "border-0", "border-1", check=False).returncode == 0)
    wait_until(lambda: count_fencing_blocks() == 0)


def test_apply_warns_about_a_zone_with_half_of_the_borders_and_refuses_a_bad_name(cluster):
    result = cluster.apply_manifest(borders=declare_nodes(cluster, {"border-2": "a"}))
    assert "zone a has 3 of the 5 borders" in result.stderr
    assert cluster.run_cli("get", "borders").stdout.splitlines()[3].split()[-1] == "a"

    path = cluster.directory / "bad.yaml"
    path.write_text("hosts: [{name: host-9, underlay: 10.9.9.9, zone: east 1}]")
    assert 'zone: "east 1" must be' in cluster.run_cli("apply", "-f", path, check=False).stderr
