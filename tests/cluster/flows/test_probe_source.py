"""The choice of a probe's source address does not make a working address seem unreachable."""

import json
import time

from datagram_flows import DatagramFlow
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, wait_until_connected

OBSERVATION_DURATION = 10


def start_cluster(create_cluster, tmp_path):
    gateway = declare_gateway("shop", udp_timeout="3s", icmp_timeout="3s", reuse_delay="3s")
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[gateway], vms=[declare_vm("web", "shop")])))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path)
    wait_until_connected(cluster, "web")
    return cluster


def assert_hold_ends_with_second_address(cluster):
    cluster.apply_manifest(gateways=[declare_gateway("blog", 129)])
    time.sleep(OBSERVATION_DURATION)
    DatagramFlow(cluster, "web")

    def has_record():
        return any(cluster.get_metric("host-0", f"blocknat_agent_{name}") for name in ("live_flows", "held_tuples"))

    wait_until(has_record, description="the flow in the agent's metrics")
    wait_until(lambda: not has_record(), 60, "the end of the flow and its hold")
    assert cluster.get_metric("host-0", "blocknat_agent_unreachable_addresses") == 0


def test_unannounced_address_behind_loose_reverse_path_checks(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, tmp_path)
    cluster.run_in("router", "sysctl", "net.ipv4.conf.all.rp_filter=2")
    cluster.run_in("router", "ip", "route", "add", "unreachable", "203.0.113.128/25")

    assert_hold_ends_with_second_address(cluster)


def test_lost_source_tests_behind_a_router_that_drops_equal_addresses(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, tmp_path)
    rules = ("ip saddr 203.0.113.1 ip daddr 203.0.113.1 drop; "
             "ip saddr 203.0.113.129 ip daddr != 203.0.113.1 numgen inc mod 3 != 0 drop")
    chain = f"chain rules {{ type filter hook forward priority 0; {rules}; }}"
    cluster.run_in("router", "nft", f"table ip fault {{ {chain}; }}")

    assert_hold_ends_with_second_address(cluster)
