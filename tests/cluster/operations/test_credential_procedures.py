"""The procedures of the manual that replace controllers and keys, followed as they are written."""

import contextlib
import json
import os
import shutil
import subprocess

import pytest

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY, BLOCKNAT


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created


def run_client(machine, *arguments):
    """Returns the CompletedProcess, whatever its exit status."""
    return subprocess.run([BLOCKNAT, "--context", machine.config_directory / "context.yaml", *arguments],
                          capture_output=True, text=True, timeout=60)


def replace_controller(cluster, index, survivor):
    """Returns the new machine. The old one must be stopped."""
    machine = cluster.add_machine()
    machine.join(cluster.admin.get_json(
        "--server", survivor.address, "--credentials", survivor.config_directory / "controller/credentials",
        "controller", "replace", f"controller-{index}", "--address", machine.address)["token"])
    machine.start_daemon("controller")
    wait_until(machine.is_api_listening, timeout=60)
    return machine


@pytest.mark.parametrize("hears_survivor", [True, False])
def test_two_replaced_controllers_do_not_serve_a_revoked_admin(cluster, hears_survivor):
    *old_machines, survivor = cluster.deploy().controllers
    former_admin = cluster.add_machine()
    former_admin.join(cluster.create_token("admin", "former"))
    for machine in old_machines:
        machine.kill_daemon()
    new_machines = [replace_controller(cluster, index, survivor) for index in range(len(old_machines))]
    wait_until(lambda: run_client(cluster.admin, "certificate", "revoke", "admin", "former").returncode == 0,
               timeout=60)
    path = cluster.border.config_directory / "border/credentials/identities.json"
    wait_until(lambda: path.exists() and all(f'"{machine.address}"' in path.read_text() for machine in new_machines),
               timeout=60, description="the border's record of both replacements")

    if not hears_survivor:
        survivor.kill_daemon()  # The two new controllers remain a majority.
    for machine in old_machines:
        machine.start_daemon("controller")

    def is_refused(machine):
        result = run_client(former_admin, "--server", machine.address, "token", "create", "admin", "other")
        assert result.returncode != 0, "the revoked admin created an admin token"
        return ("hears no majority" if hears_survivor else "may have been replaced") in result.stderr

    wait_until(lambda: all([is_refused(machine) for machine in old_machines]), timeout=60)
    assert run_client(former_admin, "token", "create", "admin", "other").returncode != 0


def test_join_continues_with_the_next_controller_after_one_in_a_minority(cluster):
    """The machine of a replaced controller hears no majority, and it is the first in the token."""
    old_machine, *_, survivor = cluster.deploy().controllers
    token = cluster.create_token("admin", "second")
    old_machine.kill_daemon()
    replace_controller(cluster, 0, survivor)
    old_machine.start_daemon("controller")
    wait_until(old_machine.is_api_listening, timeout=60)
    wait_until(lambda: "hears no majority" in run_client(
        cluster.admin, "--server", old_machine.address, "--credentials", old_machine.config_directory /
        "admin/credentials", "token", "create", "admin", "other").stderr, timeout=60)
    machine = cluster.add_machine()

    def try_join():
        """A controller that stalls for 3 s fails one attempt."""
        with contextlib.suppress(AssertionError):
            machine.join(token)
            return True
        return False

    wait_until(try_join, timeout=30, description="the join through the majority")


def test_documented_growth_accepts_the_former_address_of_a_replaced_controller(cluster):
    first, old_machine, _ = cluster.deploy().controllers
    old_machine.kill_daemon()
    new_machine = replace_controller(cluster, 1, first)

    members = json.dumps([f"controller-3={old_machine.address}", f"controller-4={cluster.add_machine().address}"])
    config_path = first.config_directory / "controller.conf"
    config = config_path.read_text().replace(f'{old_machine.address}"', f'{new_machine.address}"')
    config_path.write_text(config.replace("member = [", f"member = [{members[1:-1]}, "))
    first.kill_daemon()
    first.start_daemon("controller")

    def is_start_finished():
        with contextlib.suppress(AssertionError):  # The controller has exited.
            return first.is_api_listening()
        return True

    wait_until(is_start_finished, timeout=60)
    assert first.daemon.poll() is None, f"controller-0 exited with status {first.daemon.returncode}"


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_rotation_by_a_group_member_keeps_the_key_readable_by_the_group(cluster):
    admin, user_id, group_id = cluster.admin, 5001, 5000
    admin.run_cli("cluster", "init", "--name", "controller-0", "--member", f"controller-0={admin.address}",
                  *admin.layout)
    admin.start_daemon("controller")
    wait_until(admin.is_api_listening, timeout=60)
    admin.run_cli("doctor", *admin.layout, "--wait", "--timeout", "50s")
    client = cluster.add_machine()
    client.join(cluster.create_token("viewer", "operators"))
    admin.run_cli("authority", "rotate", "--start", expected_error="viewer operators")

    credentials = client.config_directory / "viewer/credentials"
    for name, mode in {".": 0o2770, "node.key": 0o640, "node.crt": 0o644, "ca.crt": 0o644}.items():
        os.chown(credentials / name, 0, group_id)
        (credentials / name).chmod(mode)
    # The user may not search the parent directories, so the paths are relative to the working directory.
    shutil.copy(BLOCKNAT, credentials)
    subprocess.run(["setpriv", f"--reuid={user_id}", f"--regid={user_id}", f"--groups={group_id}", "./blocknat",
                    "--server", admin.address, "--credentials", ".", "certificate", "renew"],
                   cwd=credentials, check=True, timeout=60)
    status = (credentials / "node.key").stat()
    assert (status.st_gid, status.st_mode & 0o777) == (group_id, 0o640)
