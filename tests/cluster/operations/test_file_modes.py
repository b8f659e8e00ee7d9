"""No daemon's state or flow log is readable by other users of its machine."""

import os
import stat

import pytest

from dev_cluster import wait_until
from tcp_pairs import TcpServer

NODE_NAMES = ("controller-0", "border-0", "host-0")


@pytest.fixture
def default_umask():
    previous_umask = os.umask(0o022)
    yield
    os.umask(previous_umask)


def list_state_paths(cluster):
    return [path for name in NODE_NAMES for path in (cluster.directory / "dev-cluster/disks" / name).rglob("*")
            if not path.is_socket()]


def list_public_paths(cluster):
    paths = []
    for path in list_state_paths(cluster):
        try:
            paths += [path] if path.stat().st_mode & stat.S_IRWXO else []
        except FileNotFoundError:  # A temporary file has been renamed.
            pass
    return paths


def test_new_and_inherited_files_are_closed_to_other_users(default_umask, create_cluster):
    cluster = create_cluster().start("--controllers", 1, "--hosts", 1, "--borders", 1)
    cluster.apply_manifest(gateways=[{**cluster.get_json("get", "gateway", "shop"), "flow_log": True}])
    TcpServer(cluster).open_pairs("vm-0")
    flow_log = cluster.directory / "dev-cluster/disks/host-0/flows.jsonl"
    wait_until(flow_log.exists)
    assert list_public_paths(cluster) == []

    cluster.run_cli("dev", "kill", *NODE_NAMES)
    flow_log.with_name("flows.3.jsonl").touch()
    names_of_release = ("flows.jsonl", "flows.3.jsonl", "guests", "border.state", "history", "store", "state")
    inherited_paths = [path for path in list_state_paths(cluster) if path.name in names_of_release]
    assert {path.name for path in inherited_paths} == set(names_of_release)
    for path in inherited_paths:
        path.chmod(0o755 if path.is_dir() else 0o644)
    cluster.run_cli("dev", "start", *NODE_NAMES)

    wait_until(lambda: not list_public_paths(cluster))
