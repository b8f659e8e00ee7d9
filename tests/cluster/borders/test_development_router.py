"""The router and the borders' settings of `blocknat dev`."""

import time

import pytest

from border_routing import list_next_hops, wait_for_next_hops
from dev_cluster import get_largest_map_size


def test_silent_border_is_the_last_resort(create_cluster):
    cluster = create_cluster().start("--controllers=1", "--borders=2")

    cluster.run_cli("dev", "pause", "border-0")
    wait_for_next_hops(cluster, {1}, prefix="default")
    cluster.run_cli("dev", "kill", "border-1")

    wait_for_next_hops(cluster, {0}, prefix="default")


def test_last_border_keeps_its_route_until_it_reports_an_uplink_failure(create_cluster):
    cluster = create_cluster().start("--controllers=1", "--borders=1")

    cluster.run_cli("dev", "power-off", "border-0")
    time.sleep(0.5)  # The router polls every 50 ms.
    assert list_next_hops(cluster, prefix="default") == {0}

    cluster.run_in("border-0", "ip", "route", "delete", "default")
    cluster.run_cli("dev", "start", "border-0")
    wait_for_next_hops(cluster, set(), prefix="default")


@pytest.mark.parametrize("arguments, max_mebibytes", [([], 4), (["--border-argument=--fast-path-blocks=4096"], 3)])
def test_border_allocates_no_large_kernel_map(create_cluster, arguments, max_mebibytes):
    """The allocation of a large map stalls every node on the same CPU."""
    cluster = create_cluster().start("--controllers=1", "--borders=1", "--border-argument=--fast-path=on", *arguments)

    assert 0 < get_largest_map_size(cluster.get_nodes()["border-0"]["pid"]) <= max_mebibytes << 20
