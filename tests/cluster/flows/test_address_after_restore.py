"""An address that is added after a restore serves TCP, UDP and ICMP."""

import json

from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, list_leases
from tcp_pairs import SERVER_ADDRESS, TcpServer


def add_address_after_restore(create_cluster, tmp_path, *other_gateways):
    """Returns a restored cluster whose VM `new` has a gateway that the backup lacks."""
    gateway = declare_gateway("shop", udp_timeout="1s", icmp_timeout="1s", reuse_delay="1s")
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[gateway, *other_gateways], vms=[declare_vm("web", "shop")])))
    cluster = create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path)
    old_lease_id = wait_until(lambda: list_leases(cluster, "shop"))[0]["id"]
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")

    def has_new_lease():
        result = cluster.run_cli("get", "leases", "-o", "json", check=False)
        leases = json.loads(result.stdout)["leases"] if result.returncode == 0 else []
        return any(lease["id"] > old_lease_id and lease["state"] == "leased" for lease in leases)

    wait_until(has_new_lease, 90, "a lease after the restore")
    cluster.apply_manifest(gateways=[declare_gateway("new", 77)], vms=[declare_vm("new", "new")])
    wait_until(lambda: cluster.run_in("new", "true", check=False).returncode == 0, description="the namespace")
    return cluster


def test_address_that_was_never_used_serves_icmp_after_a_restore(create_cluster, tmp_path):
    cluster = add_address_after_restore(create_cluster, tmp_path)
    server = TcpServer(cluster)
    wait_until(lambda: server.open_pairs("new"), description="a TCP connection")

    result = cluster.run_in("new", "ping", "-c1", "-w5", SERVER_ADDRESS, check=False)
    assert result.returncode == 0, result.stdout


def test_other_tenants_timeout_delays_no_new_address_after_a_restore(create_cluster, tmp_path):
    cluster = add_address_after_restore(create_cluster, tmp_path, declare_gateway("slow", 55, udp_timeout="2h"))

    wait_until(lambda: list_leases(cluster, "new"), 15, "a lease of the new gateway")
