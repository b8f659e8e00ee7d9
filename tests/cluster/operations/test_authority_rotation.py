"""Replacing the certificate authorities of a running cluster."""

import contextlib
import json
import shutil

import pytest
import yaml

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY
from tcp_pairs import TcpServer, assert_connected


def test_rotation_keeps_flows_and_locks_out_the_old_certificates(create_cluster, tmp_path):
    def rotate(*arguments):
        return json.loads(cluster.run_cli("authority", "rotate", *arguments, "-o", "json", check=False).stdout)

    def restart_nodes(prefix):
        for name in (name for name in cluster.get_nodes() if name.startswith(prefix)):
            for action in "kill", "start":
                cluster.run_cli("dev", action, name)
            wait_until(lambda: (status := cluster.get_json("status"))["healthy"] and status["ready"]
                       and (prefix != "controller" or is_voting(name)), timeout=60)

    def is_voting(name):
        with contextlib.suppress(OSError):
            return cluster.get_metric(name, "blocknat_store_member_voting")

    # A daemon polls eight times in the remaining validity of its certificate, but at least every 5 minutes.
    cluster = create_cluster()
    cluster.start("--controller-argument=--certificate-validity=100s",
                  f"--controller-argument=--authority={cluster.directory}/dev-cluster/authorities")
    for directory in cluster.directory.glob("dev-cluster/credentials/host-*"):
        cluster.run_cli("--credentials", directory, "certificate", "renew")
    restart_nodes("host")
    shutil.copytree(yaml.safe_load((cluster.directory / "context.yaml").read_text())["credentials"], tmp_path / "old")
    server = TcpServer(cluster)
    pairs = [server.open_pairs(f"vm-{index}")[0] for index in range(4)]

    result = rotate("--start")
    assert result["stage"] == "migrating_peers" and "a restart of controller-2" in result["waiting_for"]
    restart_nodes("controller")
    result = wait_until(lambda: (result := rotate())["stage"] == "stable" and result, timeout=90)
    assert (result["completed_rotations"], len(result["waiting_for"])) == (1, 3)
    restart_nodes("controller")
    restart_nodes("border")

    cluster.run_cli("authority", "rotate")
    for pair in pairs:
        assert_connected(pair)
    assert len(server.open_pairs("vm-0", 300)) == 300
    [new_bundle] = {path.read_text() for path in cluster.directory.glob("dev-cluster/credentials/controller-*/ca.crt")}
    assert (tmp_path / "old/ca.crt").read_text() not in new_bundle
    (tmp_path / "old/ca.crt").write_text(new_bundle)
    assert cluster.run_cli("--credentials", tmp_path / "old", "get", "vms", check=False).returncode == 1


@pytest.fixture
def deployed(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created.deploy()


def test_rotation_waits_for_controllers_and_idle_clients_and_survives_a_replacement(deployed):
    def restart_controller(machine):
        machine.kill_daemon()
        machine.start_daemon("controller")
        machine.run_cli("doctor", *machine.layout, "--wait", "--timeout", "50s")

    admin, idle_user, active_user = deployed.admin, deployed.add_machine(), deployed.add_machine()
    idle_user.join(deployed.create_token("viewer", "alice"))
    active_user.join(deployed.create_token("viewer", "bob"))
    active_user.run_cli("authority", "rotate", "--start", expected_error="may not")
    deployed.controllers[2].kill_daemon()
    admin.run_cli("authority", "rotate", "--start", "--force", expected_error="controller-2 to answer")
    restart_controller(deployed.controllers[2])
    admin.run_cli("authority", "rotate", "--start", expected_error="viewer alice, viewer bob")
    assert "renewed" in active_user.run_cli("certificate", "renew", "--if-due")

    deployed.controllers[1].kill_daemon()
    replacement = deployed.controllers[1] = deployed.add_machine()
    replacement.join(admin.get_json("controller", "replace", "controller-1", "--address", replacement.address)["token"])
    for machine in replacement, admin, deployed.controllers[2]:
        restart_controller(machine)
    active_user.run_cli("get", "vms")
    admin.run_cli("authority", "rotate", expected_error="viewer alice\n")
    wait_until(lambda: "stable" in admin.run_cli("authority", "rotate", "--force", expected_error="is waiting for"))

    active_user.run_cli("get", "vms")
    idle_user.run_cli("get", "vms", expected_error="certificate")
    token = deployed.create_token("viewer", "alice")
    idle_user.join(token, expected_error="retired authority")
    (idle_user.config_directory / "viewer/credentials/ca.crt").unlink()
    idle_user.join(token)
    idle_user.run_cli("get", "vms")
