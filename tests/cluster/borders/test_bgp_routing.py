"""Borders behind a router that learns multipath routes from BIRD over BGP with BFD."""

import json
import time

import pytest

from border_checks import assert_border_errors_reach_vm, expect_reply_gap, has_condition
from border_routing import ALL_BORDERS, BIRD, list_next_hops, run_bird, wait_for_next_hops
from dev_cluster import wait_until

pytestmark = pytest.mark.skipif(BIRD is None, reason="BIRD 2 is not installed")

# A BFD packet starts at bit 64 of its UDP datagram. Diagnostic 1 is "detection time expired", and state 3 is Up.
BFD_LOSS_RULES = """
table ip bfd {
  counter dropped {}
  counter expired {}
  chain output { type filter hook output priority 0; oif nat0 udp dport 3784 @th,72,2 3 counter name dropped drop; }
  chain input { type filter hook input priority 0; iif nat0 udp dport 3784 @th,67,5 1 counter name expired; }
}
"""


@pytest.fixture
def bgp_cluster(create_cluster):
    cluster = create_cluster().start("--borders", len(ALL_BORDERS), "--external-routing",
                                     "--border-argument=--workers=2")
    with run_bird(cluster):
        yield cluster


@pytest.mark.exclusive
@pytest.mark.parametrize("fault, repair", [("pause", "resume"), ("kill", "start")])
def test_stopped_border_is_withdrawn_while_bird_runs(bgp_cluster, fault, repair):
    with expect_reply_gap(bgp_cluster):
        bgp_cluster.run_cli("dev", fault, "border-0")
        wait_for_next_hops(bgp_cluster, {1, 2})
        bgp_cluster.run_cli("dev", repair, "border-0")
        wait_for_next_hops(bgp_cluster, ALL_BORDERS)


@pytest.mark.exclusive
def test_border_that_silently_loses_the_router_tells_the_agents(bgp_cluster):
    with expect_reply_gap(bgp_cluster):
        # With a wrong MAC address the router ignores the border's frames, and the carrier stays up.
        bgp_cluster.run_in("border-0", *"ip neighbor replace 192.0.2.1 dev uplink lladdr 02:00:00:00:00:99".split())
        wait_for_next_hops(bgp_cluster, {1, 2})
        wait_until(lambda: has_condition(bgp_cluster, "border-0", "uplink_down"))


# These two send each probe once. A stall of BIRD for 75 ms resets the BGP sessions, which loses it.
@pytest.mark.exclusive
def test_icmp_errors_of_a_border_reach_the_vm(bgp_cluster):
    assert_border_errors_reach_vm(bgp_cluster)


@pytest.mark.exclusive
@pytest.mark.parametrize("rp_filter", [1, 2])
def test_border_that_creates_its_device_forwards_under_reverse_path_filtering(bgp_cluster, rp_filter):
    for name in [*bgp_cluster.get_nodes(), "vm-0"]:
        bgp_cluster.run_in(name, "sysctl", f"net.ipv4.conf.all.rp_filter={rp_filter}")
    border_names = [f"border-{index}" for index in ALL_BORDERS]
    for name in border_names:
        bgp_cluster.run_cli("dev", "kill", name)
        bgp_cluster.run_in(name, "ip", "link", "delete", "nat0")
    wait_for_next_hops(bgp_cluster, set())
    for name in border_names:
        bgp_cluster.run_cli("dev", "start", name)
    wait_for_next_hops(bgp_cluster, ALL_BORDERS)

    # Unlike the fast path's packets, ICMP passes the filter in both directions.
    bgp_cluster.run_in("vm-0", *"ping -c1 -w20 198.51.100.1".split())
    assert_border_errors_reach_vm(bgp_cluster)


def test_bfd_sessions_survive_the_loss_of_packets_queued_for_the_border(bgp_cluster):
    def read_packet_count(counter_name):
        output = bgp_cluster.run_in("border-0", "nft", "--json", "list", "counter", "bfd", counter_name).stdout
        return json.loads(output)["nftables"][-1]["counter"]["packets"]

    bgp_cluster.run_in("border-0", "nft", BFD_LOSS_RULES)
    wait_until(lambda: read_packet_count("dropped") >= 80 or read_packet_count("expired"))

    assert read_packet_count("expired") == 0
    wait_for_next_hops(bgp_cluster, ALL_BORDERS)


def test_bird_restores_routes_that_another_program_deletes(bgp_cluster):
    # The command fails if BIRD withdraws a route between its dump and its deletion.
    wait_until(lambda: bgp_cluster.run_in("border-0", *"ip route flush proto bird".split(),
                                          check=False).returncode == 0)

    wait_until(lambda: bgp_cluster.run_in("border-0", *"ip route show default".split()).stdout)
    wait_for_next_hops(bgp_cluster, ALL_BORDERS)


@pytest.mark.exclusive
def test_border_without_ip_forwarding_is_withdrawn(bgp_cluster):
    with expect_reply_gap(bgp_cluster):
        bgp_cluster.run_in("border-0", "sysctl", "net.ipv4.ip_forward=0")
        wait_for_next_hops(bgp_cluster, {1, 2})
        assert has_condition(bgp_cluster, "border-0", "uplink_down")
        bgp_cluster.run_in("border-0", "sysctl", "net.ipv4.ip_forward=1")
        wait_for_next_hops(bgp_cluster, ALL_BORDERS)


@pytest.mark.exclusive
def test_drained_border_gets_traffic_only_when_no_other_is_left(bgp_cluster):
    with expect_reply_gap(bgp_cluster):
        bgp_cluster.run_cli("border", "drain", "border-0")
        wait_for_next_hops(bgp_cluster, {1, 2})
        for name in ["border-1", "border-2"]:
            bgp_cluster.run_cli("dev", "kill", name)
        wait_for_next_hops(bgp_cluster, {0})


def test_border_is_announced_only_after_it_has_caught_up(bgp_cluster):
    # The hosts are witnesses, from which a border can catch up too.
    bgp_cluster.run_cli("dev", "pause", *(name for name in bgp_cluster.get_nodes() if name != "border-0"))
    bgp_cluster.run_cli("dev", "kill", "border-0")
    wait_for_next_hops(bgp_cluster, set())
    bgp_cluster.run_cli("dev", "start", "border-0")

    observation_end = time.monotonic() + 3
    while time.monotonic() < observation_end:
        assert list_next_hops(bgp_cluster) == set()
    assert has_condition(bgp_cluster, "border-0", "catching_up")

    bgp_cluster.run_cli("dev", "resume", "border-1")
    wait_for_next_hops(bgp_cluster, {0, 1})
