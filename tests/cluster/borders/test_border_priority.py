"""During a partition, BIRD routes the replies to the borders that can deliver them."""

import contextlib
import socket
import time

import pytest

from border_checks import connect_nodes, has_condition
from border_routing import ALL_BORDERS, BIRD, list_next_hops, run_bird, wait_for_next_hops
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


@mark_known_bug("N195", "a silent border demotes all others once most hosts fail", is_race=True)
def test_drain_after_a_border_and_most_hosts_have_failed(bgp_cluster):
    bgp_cluster.run_cli("dev", "kill", "border-2")
    bgp_cluster.run_cli("dev", "power-off", *HOSTS[1:])

    bgp_cluster.run_cli("border", "drain", "border-0")

    wait_until(lambda: has_condition(bgp_cluster, "border-0", "drained"))
    time.sleep(2)  # The borders detect the hosts' failure at different times.
    next_hops = list_next_hops(bgp_cluster)
    assert_fixed(next_hops == {1}, f"next_hops={next_hops} after the drain of border-0")
