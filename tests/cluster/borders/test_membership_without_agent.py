"""What a host loses because its paused agent, or a reloaded one, does not know which borders to use."""

import time

import pytest

from attachments import FAST_PATH_MODES
from border_checks import has_condition
from border_routing import set_static_next_hops
from datagram_streams import DatagramStreams
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug

pytestmark = list(FAST_PATH_MODES[0].marks)

BORDER_INDEXES = {0, 1, 2}


@pytest.fixture
def start_cluster(create_cluster):
    def start(fast_path):
        cluster = create_cluster().start("--controllers=1", "--external-routing",
                                         f"--agent-argument=--fast-path={fast_path}")
        set_static_next_hops(cluster, BORDER_INDEXES)
        return cluster

    return start


def find_used_border(cluster, streams):
    """Returns the index of the border that forwards the most requests of `streams`."""
    def count_requests(index):
        return cluster.get_metric(f"border-{index}", "blocknat_fast_path_packets_total", direction="outbound")

    initial_counts = {index: count_requests(index) for index in BORDER_INDEXES}
    streams.wait_for_complete_rounds()
    return max(BORDER_INDEXES, key=lambda index: count_requests(index) - initial_counts[index])


def delete_border(cluster, index):
    set_static_next_hops(cluster, BORDER_INDEXES - {index})
    cluster.run_cli("delete", "border", f"border-{index}", "--yes")
    wait_until(lambda: has_condition(cluster, f"border-{index}", "not_member"), timeout=60)


def test_flows_of_a_paused_agent_leave_a_deleted_border(start_cluster):
    cluster = start_cluster("on")
    with DatagramStreams(cluster, vm_names=["vm-0"], flows_per_vm=30) as streams:
        index = find_used_border(cluster, streams)
        cluster.run_cli("dev", "pause", "host-0")

        delete_border(cluster, index)
        time.sleep(6)  # Any notice from before the deletion has expired.

        streams.wait_for_complete_rounds()


def test_flows_of_a_paused_agent_move_from_the_only_healthy_border_to_a_drained_one(start_cluster):
    cluster = start_cluster("on")
    set_static_next_hops(cluster, {1})
    with DatagramStreams(cluster, vm_names=["vm-0"], flows_per_vm=30) as streams:
        for name in ["border-1", "border-2"]:
            cluster.run_cli("border", "drain", name)
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_borders", health="prefers_others") == 2)
        streams.wait_for_complete_rounds()
        cluster.run_cli("dev", "pause", "host-0")

        cluster.run_cli("dev", "power-off", "border-0")

        streams.wait_for_complete_rounds()


@mark_known_bug("N168", "the kernel program of a paused agent accepts no reply from a new border")
def test_replies_through_a_new_border_reach_the_flows_of_a_paused_agent(start_cluster):
    cluster = start_cluster("on")
    delete_border(cluster, 2)
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_borders") == 2, timeout=60)
    with DatagramStreams(cluster, vm_names=["vm-0"], flows_per_vm=50) as streams:
        cluster.run_cli("dev", "pause", "host-0")
        cluster.apply_manifest(borders=[dict(name="border-2", underlay=cluster.get_nodes()["border-2"]["address"])])
        wait_until(lambda: not has_condition(cluster, "border-2", "not_member"), timeout=60)
        set_static_next_hops(cluster, BORDER_INDEXES)
        first_index = len(streams.rounds)
        time.sleep(3)
        loss_counts = [len(unanswered) for _, unanswered in streams.rounds[first_index:]]

    assert_fixed(0 in loss_counts, f"flows without a reply in each round: {loss_counts}")


def test_reload_loses_no_packet_while_a_border_is_down(start_cluster):
    cluster = start_cluster("off")
    with DatagramStreams(cluster, vm_names=["vm-0"], flows_per_vm=30) as streams:
        index = find_used_border(cluster, streams)
        set_static_next_hops(cluster, BORDER_INDEXES - {index})
        cluster.run_cli("dev", "power-off", f"border-{index}")

        def is_reload_lossless():
            streams.take_loss_times()
            cluster.run_cli("host", "reload", "host-0")
            return not streams.take_loss_times()

        # A stall can lose packets in one reload. A successor that uses the dead border loses some in each.
        assert any(is_reload_lossless() for _ in range(5))
