"""A published commit that survives only on the borders' disks."""

import contextlib
import json
import time

from dev_cluster import wait_until

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
BORDERS = ["border-0", "border-1", "border-2"]


def declare_host(cluster):
    """The request fails while the controllers elect a leader."""
    manifest = json.dumps({"hosts": [{"name": "confirmed", "underlay": "192.168.7.7"}]})
    wait_until(lambda: cluster.run_cli("apply", "-f", "-", input=manifest, check=False).returncode == 0, timeout=60)


def commit_on_two_controllers(cluster):
    wait_until(lambda: all(cluster.get_metric(name, "blocknat_store_member_voting") for name in CONTROLLERS))
    wait_until(lambda: all(cluster.get_metric(name, "blocknat_border_witnesses") == 3 for name in BORDERS))
    cluster.run_cli("dev", "save-disk", "controller-1")
    cluster.run_cli("dev", "kill", "controller-2")
    declare_host(cluster)


def replace_both_disks(cluster, second_disk):
    cluster.run_cli("dev", "kill", *CONTROLLERS[:2])
    cluster.run_cli("dev", "start", "controller-0", "--disk", "empty")
    cluster.run_cli("dev", "start", "controller-1", "--disk", second_disk)
    cluster.run_cli("dev", "start", "controller-2")


def has_confirmed_host(cluster):
    return cluster.run_cli("get", "host", "confirmed", check=False).returncode == 0


def list_vm_names(cluster):
    """The request fails while the controllers elect a leader."""
    output = wait_until(lambda: cluster.run_cli("get", "vms", "-o", "json", check=False).stdout, timeout=60)
    return sorted(vm["name"] for vm in json.loads(output)["vms"])


def has_sessions(cluster, name, peer_names):
    nodes = cluster.get_nodes()
    sockets = cluster.run_in(name, "ss", "-Htn", "state", "established").stdout
    return all(f"{nodes[peer_name]['address']}:" in sockets for peer_name in peer_names)


def get_durable_sequence(cluster, name):
    """Returns 0 until the border serves its metrics."""
    with contextlib.suppress(OSError):
        return cluster.get_metric(name, "blocknat_border_durable_sequence")
    return 0


def test_cold_start_recovers_the_commit_beside_an_old_and_an_empty_disk(cluster):
    commit_on_two_controllers(cluster)
    replace_both_disks(cluster, "old")

    wait_until(lambda: has_confirmed_host(cluster), timeout=40, description="the confirmed host")
    assert "HistoryLost" not in cluster.run_cli("status", check=False).stdout


def test_forced_cold_start_recovers_the_commit_beside_two_empty_disks(cluster):
    commit_on_two_controllers(cluster)
    replace_both_disks(cluster, "empty")
    wait_until(lambda: has_sessions(cluster, "controller-2", BORDERS), timeout=40, description="the borders' sessions")
    wait_until(lambda: cluster.run_cli("controller", "force-cold-start", "--yes", check=False).returncode == 0)

    wait_until(lambda: has_confirmed_host(cluster), timeout=40, description="the confirmed host")


def test_forced_cold_start_continues_from_a_border_when_every_disk_is_empty(cluster):
    declare_host(cluster)
    vm_names = list_vm_names(cluster)
    status = json.loads(wait_until(lambda: cluster.run_cli("status", "-o", "json", check=False).stdout, timeout=60))
    sequence = max(member["committed_sequence"] for member in status["controllers"]["members"])
    wait_until(lambda: all(get_durable_sequence(cluster, name) >= sequence for name in BORDERS), timeout=40)
    cluster.run_cli("dev", "kill", *CONTROLLERS)
    cluster.run_cli("dev", "start", *CONTROLLERS, "--disk", "empty")

    # The request fails until the controllers hear each other and a border.
    wait_until(lambda: cluster.run_cli("controller", "force-cold-start", "--yes", check=False).returncode == 0,
               timeout=60, description="the forced cold start")

    wait_until(lambda: has_confirmed_host(cluster), timeout=60, description="the confirmed host")
    assert list_vm_names(cluster) == vm_names != []


def test_cold_start_recovers_a_commit_from_the_snapshots_of_the_borders(cluster):
    commit_on_two_controllers(cluster)
    vm_names = list_vm_names(cluster)
    time.sleep(3)  # A controller sends a snapshot for up to 2 s after it has encoded it.
    sequence = max(cluster.get_metric(name, "blocknat_border_applied_sequence") for name in BORDERS)
    for name in BORDERS:
        cluster.run_cli("dev", "kill", name)
        cluster.run_cli("dev", "start", name, "--disk", "empty")
        wait_until(lambda: get_durable_sequence(cluster, name) >= sequence, description=f"the snapshot on {name}")
    replace_both_disks(cluster, "old")

    wait_until(lambda: has_confirmed_host(cluster), timeout=60, description="the confirmed host")
    assert list_vm_names(cluster) == vm_names != []
    assert "HistoryLost" not in cluster.run_cli("status", check=False).stdout
