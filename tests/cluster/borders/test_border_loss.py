"""A border that loses packets leaves, and returns. bench/border/measure_failover.py measures how soon."""

import contextlib

import pytest

from border_checks import has_condition
from border_routing import ALL_BORDERS, BIRD, drop_border_frames, list_next_hops, run_bird, wait_for_next_hops
from datagram_streams import DatagramStreams
from dev_cluster import wait_until

pytestmark = pytest.mark.skipif(BIRD is None, reason="BIRD 2 is not installed")


@pytest.fixture(scope="module")
def bgp_cluster(create_module_cluster):
    cluster = create_module_cluster().start("--borders", len(ALL_BORDERS), "--external-routing")
    with run_bird(cluster):
        yield cluster


def has_loss(cluster, border_index, side):
    return cluster.get_metric(f"border-{border_index}", "blocknat_border_packet_loss", side=side) == 1


@pytest.mark.parametrize("border_index, side, direction", [(0, "underlay", "received"), (1, "uplink", "sent")])
def test_lossy_border_carries_no_traffic_until_it_recovers(bgp_cluster, border_index, side, direction):
    with DatagramStreams(bgp_cluster) as streams:
        with drop_border_frames(bgp_cluster, border_index, side, direction, percent=5):
            wait_until(lambda: has_condition(bgp_cluster, f"border-{border_index}", "lossy"))
            wait_for_next_hops(bgp_cluster, ALL_BORDERS - {border_index})

            streams.wait_for_complete_rounds(50)
            assert [index for index in ALL_BORDERS if has_loss(bgp_cluster, index, side)] == [border_index]

        wait_for_next_hops(bgp_cluster, ALL_BORDERS)


def test_at_most_a_third_of_the_borders_withdraw_for_loss(bgp_cluster):
    with DatagramStreams(bgp_cluster), contextlib.ExitStack() as faults:
        for index in ALL_BORDERS:
            faults.enter_context(drop_border_frames(bgp_cluster, index, "uplink", "received", percent=3))
        wait_until(lambda: all(has_loss(bgp_cluster, index, "uplink") for index in ALL_BORDERS))

        assert sum(has_condition(bgp_cluster, f"border-{index}", "lossy") for index in ALL_BORDERS) <= 1
        wait_until(lambda: len(list_next_hops(bgp_cluster)) >= 2)
