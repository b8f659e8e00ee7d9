"""Reloads of the agent that are more frequent than a probation do not keep a block from UDP (S11)."""

import json
import time

from attachments import UdpFlow
from datagram_flows import open_udp_socket
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, list_leases, reload_agent

GATEWAY = declare_gateway("shop", udp_timeout="6s", icmp_timeout="1s", reuse_delay="1s")
RELOAD_INTERVAL = 3


def test_probation_ends_between_frequent_reloads(start_region, tmp_path):
    cluster = start_region([GATEWAY], [declare_vm("web", "shop")])
    old_lease_id = max(lease["id"] for lease in list_leases(cluster, "shop"))
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")

    def has_new_lease():
        result = cluster.run_cli("get", "leases", "-o", "json", check=False)
        return result.returncode == 0 and any(lease["id"] > old_lease_id
                                              for lease in json.loads(result.stdout)["leases"])

    def reload_and_send():
        reload_agent(cluster)
        time.sleep(RELOAD_INTERVAL)
        return UdpFlow(cluster, open_udp_socket(cluster, "web")).passes_both()

    wait_until(has_new_lease, 60, "a lease after the restore")
    wait_until(reload_and_send, 60, "a UDP reply after the probation")
