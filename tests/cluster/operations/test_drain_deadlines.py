"""A drain with a deadline is accepted, and lasts for its duration whichever controller leads (PO16, CP4)."""

import contextlib
import datetime
import pathlib
import select
import time

from api_session import ApiSession
from clock_offset import build_clock_library
from dev_cluster import wait_until
from tcp_pairs import TcpServer, assert_connected

CLOCK_OFFSET_SECONDS = 3 * 3600


def restart_with_clock_offset(cluster, name, offset_seconds):
    """Shifts CLOCK_REALTIME for that controller's process alone."""
    library = build_clock_library(cluster.directory / f"{name}-clock.so", offset_seconds)
    command = pathlib.Path(f"/proc/{cluster.get_nodes()[name]['pid']}/cmdline").read_text().split("\0")[:-1]
    cluster.run_cli("dev", "kill", name)
    with (cluster.log_directory / f"{name}-shifted.log").open("w") as log:
        cluster.spawn_in(name, "env", f"LD_PRELOAD={library}",
                         *(argument for argument in command if argument != "--bootstrap"), stdout=log, stderr=log)


def test_tenant_drains_its_address_with_a_deadline(create_cluster):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1)
    pairs = TcpServer(cluster).open_pairs("vm-0")
    tenant = ApiSession(cluster, "tenant", "acme")
    tenant.send_request("POST", "/v1/addresses/203.0.113.1/drain?deadline=2099-01-01T00:00:00Z&dry_run")

    result = tenant.send_request("POST", "/v1/addresses/203.0.113.1/drain?deadline=2h", expected_status=None)

    assert "error" not in result, result
    assert_connected(pairs[0])


def test_lone_controller_with_a_wrong_clock_keeps_a_drain_and_reports_a_gap(create_cluster):
    cluster = create_cluster().start("--controllers", 1, "--hosts", 1, "--borders", 1)
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    cluster.run_cli("address", "drain", "203.0.113.1", "--deadline", "2h", "--wait")

    restart_with_clock_offset(cluster, "controller-0", CLOCK_OFFSET_SECONDS)

    wait_until(lambda: cluster.run_cli("vm", "suspend", "vm-1", "--wait", check=False).returncode == 0, timeout=60,
               description="a write after the restart")
    assert not select.select([pair[0]], [], [], 3)[0], "the connection was reset in a drain with deadline=2h"
    assert_connected(pair)
    lookup_time = datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")
    wait_until(lambda: not cluster.get_json("lookup", "203.0.113.1:2000", "--at", lookup_time)["complete"], timeout=60)


def is_voting(cluster, name):
    with contextlib.suppress(OSError):  # Until the metrics port listens.
        return cluster.get_metric(name, "blocknat_store_member_voting")


def test_leader_with_a_wrong_clock_uses_the_median_of_the_controllers(create_cluster):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1)
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    cluster.run_cli("address", "drain", "203.0.113.1", "--deadline", "2h", "--wait")
    # The median stays right, and etcd's election decides which of the two wrong clocks leads.
    for name, offset_seconds in ("controller-0", CLOCK_OFFSET_SECONDS), ("controller-2", -CLOCK_OFFSET_SECONDS):
        restart_with_clock_offset(cluster, name, offset_seconds)
        log_path = cluster.log_directory / f"{name}-shifted.log"
        wait_until(lambda: "off the other controllers" in log_path.read_text() and is_voting(cluster, name), timeout=60,
                   description=f"the warning and the vote of {name}")

    cluster.run_cli("dev", "kill", "controller-1")

    wait_until(lambda: cluster.run_cli("vm", "suspend", "vm-1", "--wait", check=False).returncode == 0, timeout=60,
               description="a write on the new leader")
    assert not select.select([pair[0]], [], [], 3)[0], "the connection was reset in a drain with deadline=2h"
    assert_connected(pair)
    # `lookup` uses the same times as `changes`.
    change_time = datetime.datetime.fromisoformat(cluster.get_json("changes", "--name", "vm-1")["changes"][0]["time"])
    assert abs(change_time.timestamp() - time.time()) < CLOCK_OFFSET_SECONDS / 2
    # Both remaining controllers have a wrong clock, which must not be the origin of a relative time.
    lookup_time = datetime.datetime.fromisoformat(cluster.get_json("lookup", "203.0.113.1:2000", "--at", "2s")["at"])
    assert abs(lookup_time.timestamp() - time.time()) < CLOCK_OFFSET_SECONDS / 2


def test_deadline_ignores_the_clock_of_the_controller_that_takes_the_request(create_cluster):
    cluster = create_cluster().start("--hosts", 1, "--borders", 1)
    restart_with_clock_offset(cluster, "controller-2", CLOCK_OFFSET_SECONDS)
    log_path = cluster.log_directory / "controller-2-shifted.log"
    wait_until(lambda: "off the other controllers" in log_path.read_text() and is_voting(cluster, "controller-2"),
               timeout=60, description="the warning and the vote of controller-2")
    [pair] = TcpServer(cluster).open_pairs("vm-0")

    wait_until(lambda: "error" not in ApiSession(cluster, server_index=2).send_request(
        "POST", "/v1/addresses/203.0.113.1/drain?deadline=2h", expected_status=None), 60, "the drain")

    def get_deadline():
        return cluster.get_json("get", "gateway", "shop")["status"]["addresses"][0].get("deadline")

    deadline = datetime.datetime.fromisoformat(wait_until(get_deadline, 60))
    assert abs(deadline.timestamp() - time.time() - 2 * 3600) < CLOCK_OFFSET_SECONDS / 2
    assert_connected(pair)
