"""Padded address probes delay no hold in a healthy region with a low MTU."""

import json

import pytest
from datagram_flows import DatagramFlow
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, wait_until_connected

GATEWAY = declare_gateway("shop", udp_timeout="6s", icmp_timeout="3s", reuse_delay="3s")


def query_route(cluster, namespace, address):
    return json.loads(cluster.run_in(namespace, "ip", "-json", "route", "get", address).stdout)[0]


@pytest.mark.parametrize("limit", ["underlay", "uplink", "route"])
def test_hold_ends_with_a_low_mtu(create_cluster, tmp_path, limit):
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[GATEWAY], vms=[declare_vm("web", "shop")])))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path,
                                     "--underlay-mtu", 1280 if limit == "underlay" else 9000)
    wait_until_connected(cluster, "web")
    address = GATEWAY["addresses"][0]
    route = query_route(cluster, "router", address)
    if limit == "uplink":
        uplink = query_route(cluster, "border-0", "198.19.0.1")["dev"]
        cluster.run_in("border-0", "ip", "link", "set", uplink, "mtu", "1400")
        cluster.run_in("router", "ip", "link", "set", route["dev"], "mtu", "1400")
    elif limit == "route":
        cluster.run_in("router", "ip", "route", "replace", address, "via", route["gateway"], "mtu", "lock", "1000")
    DatagramFlow(cluster, "web")

    def has_record():
        return any(cluster.get_metric("host-0", f"blocknat_agent_{name}") for name in ("live_flows", "held_tuples"))

    wait_until(has_record, description="the flow in the agent's metrics")
    wait_until(lambda: not has_record(), 60, "the end of the flow and its hold")
