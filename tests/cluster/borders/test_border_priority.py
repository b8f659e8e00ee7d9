"""During a partition, BIRD routes the replies to the borders that can deliver them."""

import contextlib
import re
import socket
import time

import pytest

from border_checks import connect_nodes, has_condition
from border_routing import ALL_BORDERS, BIRD, list_next_hops, make_border_config, run_bird, wait_for_next_hops
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug

pytestmark = pytest.mark.skipif(BIRD is None, reason="BIRD 2 is not installed")

HOSTS = [f"host-{index}" for index in range(4)]
CONTROLLERS = [f"controller-{index}" for index in range(3)]


@pytest.fixture
def bgp_cluster(create_cluster):
    cluster = create_cluster().start("--borders", len(ALL_BORDERS), "--hosts", len(HOSTS), "--external-routing")
    with run_bird(cluster):
        yield cluster


@pytest.fixture
def two_priority_cluster(create_cluster):
    """Has the routes of an earlier release's bird.conf, with which all priorities below `up` are equal."""
    def make_config(index):
        return re.sub(r"protocol static nat_connected [^}]*}", "", make_border_config(index))

    cluster = create_cluster().start("--borders", len(ALL_BORDERS), "--hosts", len(HOSTS), "--external-routing")
    with run_bird(cluster, make_config):
        yield cluster


def wait_for_path_length(cluster, border_index, expected_length):
    """Waits until the router's route through the border has that many AS numbers."""
    def read_path_length():
        output = cluster.run_in("router", BIRD + "c", "-s", "router.ctl", "show route all 203.0.113.0/24 where "
                                f"from = 192.0.2.{4 * border_index + 2}", cwd=cluster.directory, check=False).stdout
        return output.count(" 65001")

    wait_until(lambda: read_path_length() == expected_length,
               description=f"an AS path of length {expected_length} from border-{border_index}")


def test_rack_with_most_controllers_and_one_host_ranks_below_a_drained_border(bgp_cluster):
    bgp_cluster.run_cli("border", "drain", "border-0")
    wait_for_path_length(bgp_cluster, 0, 2)

    connect_nodes(bgp_cluster, ["border-1", "border-2", *CONTROLLERS[1:], HOSTS[-1]], "rack")

    for index in [1, 2]:
        wait_for_path_length(bgp_cluster, index, 3)
    wait_for_next_hops(bgp_cluster, {0})


def test_disconnected_border_ranks_last_while_all_agents_and_controllers_are_dead(bgp_cluster):
    server = bgp_cluster.create_socket("internet", socket.SOCK_DGRAM)
    server.bind(("198.51.100.1", 0))
    client = bgp_cluster.create_socket("vm-0", socket.SOCK_DGRAM)
    client.connect(server.getsockname())

    def open_flow():
        """Returns the flow's public endpoint, or None if the request is lost."""
        client.send(b"request")
        with contextlib.suppress(TimeoutError):
            return server.recvfrom(100)[1]

    def deliver_reply(payload):
        server.sendto(payload, public_endpoint)
        with contextlib.suppress(TimeoutError):
            return client.recv(100) == payload

    for endpoint in [server, client]:
        endpoint.settimeout(1)
    public_endpoint = wait_until(open_flow)
    wait_until(lambda: deliver_reply(b"before the partition"))
    bgp_cluster.run_cli("dev", "kill", *HOSTS, *CONTROLLERS)

    connect_nodes(bgp_cluster, ["border-2"], "partition")

    wait_for_path_length(bgp_cluster, 2, 4)
    wait_for_path_length(bgp_cluster, 0, 2)
    wait_for_next_hops(bgp_cluster, {0, 1})
    # A request could be lost: without its agent, the host keeps its last choice of borders, which may be border-2.
    wait_until(lambda: deliver_reply(b"during the partition"))


def power_off_most_hosts(cluster):
    cluster.run_cli("dev", "power-off", *HOSTS[1:])
    time.sleep(5)  # Idle borders need about 2 s to notice, and a correct one need not change its condition.


def test_drain_after_a_border_and_most_hosts_have_failed(bgp_cluster):
    bgp_cluster.run_cli("dev", "kill", "border-2")
    power_off_most_hosts(bgp_cluster)

    bgp_cluster.run_cli("border", "drain", "border-0", "--wait")

    wait_for_next_hops(bgp_cluster, {1})


def test_drain_times_out_if_the_router_keeps_the_border(two_priority_cluster):
    two_priority_cluster.run_cli("dev", "power-off", *HOSTS)
    for index in ALL_BORDERS:
        wait_for_path_length(two_priority_cluster, index, 4)
    two_priority_cluster.run_cli("border", "drain", "border-0")
    wait_until(lambda: has_condition(two_priority_cluster, "border-0", "drained"))

    def is_drain_pending():
        command = ["border", "drain", "border-0", "--wait", "--timeout", "2s"]
        return "have not applied it" in two_priority_cluster.run_cli(*command, check=False).stderr

    # One attempt may succeed: a stall that resets border-0's BGP session does move its traffic.
    wait_until(is_drain_pending, timeout=30)
    wait_for_next_hops(two_priority_cluster, ALL_BORDERS)


@mark_known_bug("N195", "with earlier BIRD files, a cut-off border gets replies once most hosts fail", is_race=True)
def test_disconnected_border_with_two_priorities_gets_no_replies_after_most_hosts_have_failed(two_priority_cluster):
    connect_nodes(two_priority_cluster, ["border-2"], "partition")
    wait_for_next_hops(two_priority_cluster, {0, 1})

    power_off_most_hosts(two_priority_cluster)

    next_hops = list_next_hops(two_priority_cluster)
    assert_fixed(2 not in next_hops, f"next_hops={next_hops} while border-2 is cut off")
