"""The programs open the files that each release wrote, and name a format version that they do not know."""

import contextlib
import json
import pathlib
import shutil
import subprocess

import pytest

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY

RELEASE_DIRECTORIES = sorted(path.parent for path in pathlib.Path(__file__).parent.glob("*/expected.json"))
assert RELEASE_DIRECTORIES
for_each_release = pytest.mark.parametrize("release_directory", RELEASE_DIRECTORIES, ids=lambda path: path.name)
# models/fencing.md: a fence that has every border, but not the witnesses, completes after this many seconds.
PERMIT_WAIT = 40


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created


def read_expected(release_directory):
    return json.loads((release_directory / "expected.json").read_text())


def restart_border(border, state_bytes):
    """Returns its log up to the line that reports the loaded state."""
    border.kill_daemon()
    (border.state_directory / "border/border.state").write_bytes(state_bytes)
    log_path = border.directory / "border.log"
    with log_path.open("w") as log:
        border.start_daemon("border", stderr=log)
    wait_until(lambda: "catch_up_source=" in log_path.read_text())
    return log_path.read_text()


@for_each_release
def test_cluster_starts_on_the_disks_of_a_release(cluster, release_directory):
    expected = read_expected(release_directory)
    for machine in cluster.deploy().machines:
        machine.kill_daemon()

    border_log = restart_border(cluster.border, (release_directory / "border.state").read_bytes())
    for machine in cluster.controllers:
        shutil.rmtree(machine.state_directory / "controller")
        subprocess.run(["tar", "--extract", "--file", release_directory / "controller.tar.gz"],
                       cwd=machine.state_directory, check=True)
        shutil.copy(release_directory / "identities.json", machine.config_directory / "controller/credentials")
        machine.start_daemon("controller")
    wait_until(lambda: cluster.get_status().get("leader") and cluster.query_json("get", "leases"), timeout=40)

    admin = cluster.admin
    assert "revision={epoch}.{sequence} ".format(**expected["backup"]["revision"]) in border_log
    # The leases of 0.1.0 have no owners. Their fence waits for the border, which has another address here.
    lease_state = "fencing" if release_directory.name == "0.1.0" else "leased"
    wait_until(lambda: {lease["id"]: lease["state"] for lease in admin.get_json("get", "leases")["leases"]}
               == dict.fromkeys(expected["lease_ids"], lease_state), description=f"leases in state {lease_state}")
    assert [gateway["name"] for gateway in admin.get_json("get", "gateways")["gateways"]] == ["blog", "shop"]
    assert len(admin.get_json("changes")["changes"]) == expected["change_count"]
    assert "alice" in admin.run_cli("certificate", "list-revoked")
    if "resources" in expected:  # Recorded since 0.3.0.
        for resource, recorded in zip(cluster.list_resources(), expected["resources"], strict=True):
            assert resource.items() >= recorded.items()


@for_each_release
def test_backup_of_a_release_is_valid(cluster, release_directory):
    summary = cluster.admin.get_json("backup", "verify", release_directory / "region.backup")
    assert summary.items() >= read_expected(release_directory)["backup"].items()


@for_each_release
def test_backup_of_a_release_is_restored_into_a_new_cluster(cluster, release_directory):
    admin = cluster.deploy().admin
    old_lease_ids = wait_until(cluster.get_lease_ids) | set(read_expected(release_directory)["lease_ids"])

    admin.run_cli("backup", "restore", release_directory / "region.backup", "--yes")

    wait_until(lambda: "blog" in admin.run_cli("get", "gateways"), timeout=60)
    cluster.declare_region()
    # A backup's witness has its old cluster's address and cannot answer. Release 0.1.0 had no witnesses.
    fence_delay = 0 if release_directory.name == "0.1.0" else PERMIT_WAIT
    wait_until(lambda: cluster.get_lease_ids() - old_lease_ids, timeout=fence_delay + 60)


def test_unknown_format_versions_are_reported(cluster):
    release_directory = RELEASE_DIRECTORIES[0]
    backup_path = cluster.admin.directory / "newer.backup"
    backup_path.write_bytes((release_directory / "region.backup").read_bytes().replace(b" 1\n", b" 9\n", 1))
    cluster.admin.run_cli("backup", "verify", backup_path, expected_error="format version")

    state_bytes = (release_directory / "border.state").read_bytes().replace(b" 1\n", b" 9\n", 1)
    assert 'does not start with "blocknat border state' in restart_border(cluster.deploy().border, state_bytes)
    cluster.wait_until_healthy()
