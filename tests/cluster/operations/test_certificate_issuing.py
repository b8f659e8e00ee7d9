"""Tokens and certificates work whichever controller issues them, and whenever."""

import contextlib
import datetime
import subprocess
import time

import pytest

from clock_offset import build_clock_library
from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY

DAY_SECONDS = 24 * 3600


@pytest.fixture
def cluster(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as created:
        yield created


def restart_with_clock_offset(machine, offset_days, monkeypatch):
    """Returns the path of the new controller's log."""
    machine.kill_daemon()
    log_path = machine.directory / "controller.log"
    with monkeypatch.context() as patch, log_path.open("w") as log:
        patch.setenv("LD_PRELOAD", str(build_clock_library(machine.directory / "clock.so", offset_days * DAY_SECONDS)))
        machine.start_daemon("controller", stderr=log)
    return log_path


def test_cluster_is_founded_with_a_token_that_replaces_a_lost_one(cluster):
    first, second, third = cluster.controllers
    members = ",".join(f"controller-{index}={machine.address}" for index, machine in enumerate(cluster.controllers))
    tokens = first.get_json("cluster", "init", "--name", "controller-0", "--member", members, *first.layout)["tokens"]
    first.start_daemon("controller")
    wait_until(first.is_api_listening, timeout=60)
    second.join(tokens["controller-1"])
    token = first.run_cli("--credentials", first.config_directory / "controller/credentials",
                          "token", "create", "controller", "controller-2")

    third.join(token)

    assert (third.state_directory / "controller/store").exists()
    for machine in second, third:
        machine.start_daemon("controller")
    cluster.wait_until_healthy()


@pytest.mark.parametrize("offset_days", [-400, 300])
def test_controller_with_a_wrong_clock_issues_a_certificate_that_is_not_due(cluster, monkeypatch, offset_days):
    """The certificate lasts 300 more days, both by the right clock and by the issuer's."""
    machine = cluster.deploy().controllers[1]
    log_path = restart_with_clock_offset(machine, offset_days, monkeypatch)
    wait_until(lambda: "off the other controllers" in log_path.read_text(), timeout=60, description="the warning")

    cluster.admin.run_cli("--server", machine.address, "certificate", "renew")

    certificate_path = cluster.admin.config_directory / "admin/credentials/node.crt"
    min_remaining_seconds = (max(offset_days, 0) + 300) * DAY_SECONDS
    assert subprocess.run(["openssl", "x509", "-checkend", str(min_remaining_seconds), "-in", certificate_path],
                          capture_output=True).returncode == 0


def test_wrong_clock_is_outvoted_while_a_controller_is_down(cluster, monkeypatch):
    """A token's expiry shows the clock of the log and of drain deadlines, whichever controller leads."""
    first, second, third = cluster.deploy().controllers
    # The warning proves that `first` has read the clock of `third`.
    log_path = restart_with_clock_offset(first, 3, monkeypatch)
    wait_until(lambda: "off the other controllers" in log_path.read_text(), timeout=60, description="the warning")
    third.kill_daemon()
    restart_with_clock_offset(second, -3, monkeypatch)
    wait_until(second.is_api_listening, timeout=60)

    def is_expiry_correct():
        token = first.get_json("--credentials", first.config_directory / "controller/credentials",
                               "--server", second.address, "token", "create", "viewer", "alice")
        return abs(datetime.datetime.fromisoformat(token["expires"]).timestamp() - time.time()) < DAY_SECONDS

    wait_until(is_expiry_correct, timeout=60, description="a token whose expiry is less than a day off")
