"""The block of a stream stays leased through an outage that changes no address probe's fate (S10)."""

import json
import time

import pytest

from datagram_flows import DatagramFlow, repeat_in_background
from flow_region import declare_gateway, declare_vms, list_leases, wait_for_floors, wait_until_connected
from tcp_pairs import SERVER_ADDRESS

GATEWAY = declare_gateway("shop", udp_timeout="5s", icmp_timeout="1s", reuse_delay="5s")
VMS = declare_vms(["old", "neighbor"], "shop")
OUTAGE_DURATION = 15  # 1.5 times udp_timeout plus reuse_delay.


@pytest.fixture
def cluster(create_cluster, tmp_path):
    """The gateway has no address yet, so the agent has sent no probe. Every reply passes through both daemons."""
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[GATEWAY | dict(addresses=[])], vms=VMS)))
    return create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path,
                                  "--agent-argument=--fast-path=off", "--border-argument=--fast-path=off")


def open_flow(cluster):
    cluster.apply_manifest(gateways=[GATEWAY])
    wait_for_floors(cluster, [GATEWAY], VMS)
    wait_until_connected(cluster, "old")
    return DatagramFlow(cluster, "old")


def stream_through_outage(cluster, flow, start_outage, reply_count):
    """Deletes the VM after `reply_count` replies and `start_outage()`. Its block must stay leased."""
    [lease_id] = [lease["id"] for lease in list_leases(cluster, "shop")
                  if lease["first_port"] <= flow.public_endpoint[1] <= lease["last_port"]]

    def is_leased():
        return any(lease["id"] == lease_id for lease in list_leases(cluster, "shop"))

    with repeat_in_background(lambda: flow.server.sendto(b"stream", flow.public_endpoint), 0.05):
        for _ in range(reply_count):
            flow.client.recv(100)
        start_outage()
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")])
        time.sleep(OUTAGE_DURATION)
        assert is_leased(), f"lease_id={lease_id} was released while its peer kept sending"


def drop_address_probes(cluster):
    cluster.run_in("router", "nft",
                   "table ip probes { chain forward { type filter hook forward priority 0; udp dport 862 drop; }; }")


def remove_next_hop(cluster):
    """Restarts the border with a default route that has no gateway, like that of a point-to-point uplink."""
    mac_address = json.loads(cluster.run_in("router", *"ip -json link show border0".split()).stdout)[0]["address"]
    cluster.run_in("border-0", "ip", "neighbor", "add", SERVER_ADDRESS, "lladdr", mac_address, "dev", "uplink")
    cluster.run_cli("dev", "kill", "border-0")
    cluster.run_in("border-0", *"ip route replace default dev uplink".split())
    cluster.run_cli("dev", "start", "border-0")


@pytest.mark.parametrize("disable_probes", [drop_address_probes, remove_next_hop])
def test_outage_of_a_router_that_never_returned_a_probe(cluster, disable_probes):
    disable_probes(cluster)
    # The agent takes the probes for filtered after 5 s of replies.
    stream_through_outage(cluster, open_flow(cluster), lambda: cluster.run_in(
        "router", "ip", "rule", "add", "iif", "internet", "blackhole"), 160)
