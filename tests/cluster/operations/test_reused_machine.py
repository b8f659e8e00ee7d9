"""A machine that keeps a daemon's data joins only the cluster that its ca.crt names."""

import contextlib
import shutil

import pytest

from dev_cluster import wait_until
from installed_cluster import InstalledCluster
from repository import BINARY_DIRECTORY


@pytest.fixture
def deployed(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as cluster:
        yield cluster.deploy()


def test_join_refuses_data_of_an_unknown_cluster(deployed):
    authority_path = deployed.admin.config_directory / "controller/credentials/ca.crt"
    for machine, role, name in [(deployed.controllers[2], "controller", "controller-2"),
                                (deployed.border, "border", "border-0"), (deployed.host, "agent", "host-0")]:
        token = deployed.create_token(role, name)
        arguments = [] if role == "controller" else ["--underlay", machine.address]
        if role == "border":
            wait_until((machine.state_directory / "border/border.state").exists)
        machine.kill_daemon()
        shutil.rmtree(machine.config_directory)

        machine.join(token, *arguments, expected_error=f"{machine.state_directory / role} may hold another cluster")
        assert not machine.config_directory.exists()

        (machine.config_directory / role / "credentials").mkdir(parents=True)
        shutil.copy(authority_path, machine.config_directory / role / "credentials")
        machine.join(token, *arguments)

        shutil.rmtree(machine.config_directory)
        shutil.rmtree(machine.state_directory)
        machine.join(token, *arguments)
        if role == "controller":
            machine.start_daemon(role)
            deployed.wait_until_healthy()


def test_lease_history_of_an_unknown_cluster_is_refused(tmp_path):
    with contextlib.closing(InstalledCluster(BINARY_DIRECTORY, tmp_path)) as cluster:
        admin, joiner = cluster.controllers[:2]
        members = ",".join(f"controller-{index}={machine.address}" for index, machine in enumerate(cluster.controllers))
        arguments = ["cluster", "init", "--name", "controller-0", "--member", members, *admin.layout]
        for machine in (admin, joiner):
            (machine.state_directory / "controller/history").mkdir(parents=True)

        admin.run_cli(*arguments, expected_error=f"{admin.state_directory / 'controller'} exists and has data")
        assert not admin.config_directory.exists()

        shutil.rmtree(admin.state_directory)
        token = admin.get_json(*arguments)["tokens"]["controller-1"]
        joiner.join(token, expected_error="may hold another cluster")
