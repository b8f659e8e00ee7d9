"""A restore after the controllers have lost their disks grants no block until it knows every border."""

import contextlib
import json
import subprocess
import time

import pytest

from attachments import UdpFlow
from dev_cluster import BLOCKNAT, wait_until
from known_bugs import assert_fixed, mark_known_bug
from tcp_pairs import TcpServer

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
BORDERS = ["border-0", "border-1", "border-2"]


def start_cluster(create_cluster, tmp_path, border_count=3, controller_count=3, udp_timeout="3s"):
    gateway = dict(name="shop", addresses=["203.0.113.1"], udp_timeout=udp_timeout, icmp_timeout="3s",
                   reuse_delay="2s")
    vm = dict(name="web", gateway="shop", host="host-0", address="10.0.0.5", interface="v-web")
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[gateway], vms=[vm])))
    return create_cluster().start("--hosts", 1, "--borders", border_count, "--controllers", controller_count,
                                  "-f", manifest_path)


def get_status(cluster):
    return json.loads(cluster.run_cli("status", "-o", "json", check=False).stdout or "{}")


def wait_for_fence_alert(cluster, expected_text):
    wait_until(lambda: any(alert["name"] == "FenceBlocked" and expected_text in alert["message"]
                           for alert in get_status(cluster).get("alerts", [])), 60, f"an alert with {expected_text!r}")


def wait_for_condition(cluster, names, condition):
    def has_condition(name):
        with contextlib.suppress(OSError):
            return cluster.get_metric(name, "blocknat_border_condition", condition=condition) == 1
        return False

    wait_until(lambda: all(map(has_condition, names)), 60, f"{names} to be {condition}")


def test_border_that_starts_after_the_restore_names_the_borders_that_the_backup_lacks(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, tmp_path)
    nodes = cluster.get_nodes()
    for name in BORDERS[1:]:
        cluster.run_cli("delete", "border", name, "--yes")
    wait_for_condition(cluster, BORDERS[1:], "not_member")
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    cluster.apply_manifest(borders=[dict(name=name, underlay=nodes[name]["address"]) for name in BORDERS[1:]])
    wait_for_condition(cluster, BORDERS, "healthy")
    sequence = cluster.get_metric("border-1", "blocknat_border_applied_sequence")
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_durable_sequence") >= sequence)
    cluster.run_cli("dev", "power-off", *CONTROLLERS, *BORDERS)
    cluster.run_cli("dev", "start", *CONTROLLERS, "--disk", "empty")

    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")
    cluster.run_cli("dev", "start", "border-0")

    wait_for_fence_alert(cluster, "[border-1, border-2] have not")
    assert wait_until(lambda: get_status(cluster).get("blocks"))["leased"] == 0

    cluster.run_cli("dev", "start", *BORDERS[1:])
    wait_until(lambda: get_status(cluster).get("blocks", {}).get("leased"), 120, "a lease")


def test_restore_after_the_loss_of_every_disk_waits_for_the_operator(create_cluster, tmp_path):
    cluster = start_cluster(create_cluster, tmp_path)
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    assert "no restore" in cluster.run_cli("border", "confirm-down", "--unlisted", check=False).stderr
    cluster.run_cli("dev", "power-off", *CONTROLLERS, *BORDERS)
    cluster.run_cli("dev", "start", "controller-0", *BORDERS, "--disk", "empty")

    # The command also waits for a majority of the controllers to start.
    with subprocess.Popen([BLOCKNAT, "backup", "restore", tmp_path / "region.backup", "--yes"],
                          env=cluster.environment, stdout=subprocess.PIPE, text=True) as restore:
        cluster.run_cli("dev", "start", *CONTROLLERS[1:], "--disk", "empty")
        assert "probation of at least 10 minutes" in restore.communicate(timeout=90)[0]
    wait_for_fence_alert(cluster, "blocknat border confirm-down --unlisted")
    assert wait_until(lambda: get_status(cluster).get("blocks"))["leased"] == 0

    cluster.run_cli("border", "confirm-down", "--unlisted")

    server = TcpServer(cluster)
    wait_until(lambda: get_status(cluster).get("blocks", {}).get("leased"), 120, "a lease")
    wait_until(lambda: server.open_pairs("web"), 60, "a TCP connection")


@pytest.mark.parametrize("is_border_down", [False, pytest.param(True, marks=mark_known_bug(
    "N100", "a restore without a quorum misses a long hold that no border has heard of"))])
def test_restore_keeps_a_long_hold_that_is_newer_than_the_backup(create_cluster, tmp_path, is_border_down):
    def count_long_holds():
        return cluster.get_metric("controller-0", "blocknat_controller_long_holds")

    def list_lease_ids():
        result = cluster.run_cli("get", "leases", "-o", "json", check=False)
        leases = json.loads(result.stdout or "{}").get("leases", [])
        return {lease["id"] for lease in leases if lease["state"] == "leased"}

    cluster = start_cluster(create_cluster, tmp_path, border_count=1, controller_count=1, udp_timeout="2m")
    flow = UdpFlow.open(cluster, "web")
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    backup_lease_ids = list_lease_ids()  # The restored state lists them until it has revoked them.
    cluster.run_cli("dev", "pause", "controller-0")
    for _ in range(3):
        time.sleep(0.05)  # Replies that are over 10 ms apart make the flow a stream.
        assert flow.passes_reply(timeout=10)
    if is_border_down:
        cluster.run_cli("dev", "power-off", "border-0")
    cluster.run_cli("dev", "resume", "controller-0")
    wait_until(count_long_holds, 60, "the report of the stream")
    if not is_border_down:
        sequence = get_status(cluster)["revision"]["sequence"]
        wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_durable_sequence") >= sequence)
        cluster.run_cli("dev", "power-off", "border-0")
    cluster.run_cli("dev", "power-off", "controller-0", "host-0")
    cluster.run_cli("dev", "start", "controller-0", "--disk", "empty")

    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")
    cluster.run_cli("dev", "start", "border-0", "host-0")

    wait_until(lambda: list_lease_ids() - backup_lease_ids, 120, "a new lease")
    assert_fixed(count_long_holds() > 0, "blocks are granted without the stream's long hold")
