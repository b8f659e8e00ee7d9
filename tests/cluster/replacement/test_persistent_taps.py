"""The next process on a persistent TAP gets none of its predecessor's replies (P1), even from a qdisc."""

import contextlib
import json
import socket

import pytest
from scapy.layers.l2 import Ether

from attachments import declare_vm, get_link, receive_token, run_ip_commands
from dev_cluster import KERNEL_VERSION, wait_until
from guests import (AGENT_FAULTS, FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, TapFlow, open_tap, receives_text,
                    set_agent_state)
from replaced_guests import declare_own_tap, declare_persistent_tap, delay_interface_passes, on_one_path, reopen_tap
from tcx_programs import attach_redirect_program

SO_SNDBUFFORCE = 32
IFB_REDIRECTS = {
    "tc": f"""tc qdisc replace dev {INTERFACE} ingress
        tc filter add dev {INTERFACE} ingress u32 match u32 0 0 action mirred egress redirect dev shaper""",
    "nft": f"""nft 'table netdev shaping {{ chain requests {{
        type filter hook ingress device "{INTERFACE}" priority 0; fwd to shaper; }}; }}'"""}


@pytest.mark.parametrize("agent_state", AGENT_FAULTS)
def test_next_process_on_a_persistent_tap_gets_no_reply(cluster, agent_state):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with set_agent_state(cluster, agent_state):
            first_tap.close()
            second_tap = open_tap(cluster)
            assert not flow.passes_reply(second_tap)

    with second_tap:
        assert not flow.passes_reply(second_tap)
        TapFlow(cluster, second_tap)
        assert not flow.passes_reply(second_tap)


def test_next_process_on_a_persistent_tap_sends_on_no_previous_flow(cluster):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with delay_interface_passes(cluster), reopen_tap(cluster, first_tap) as second_tap:
            second_tap.write(flow.build_request(b"next request"))
            assert receive_token(flow.server, b"next request", timeout=1) is None

    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)


def add_bandwidth_limit(cluster):
    cluster.run_in("host-0", *f"tc qdisc replace dev {INTERFACE} root tbf rate 80kbit burst 2kb limit 1mb".split())


def fill_qdisc(cluster):
    """Leaves 40 s of the host's own frames in a new qdisc of INTERFACE."""
    add_bandwidth_limit(cluster)
    with cluster.create_socket("host-0", socket.SOCK_RAW, family=socket.AF_PACKET) as device:
        device.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 10 << 20)
        for _ in range(400):
            device.sendto(bytes(Ether(src=SECOND_MAC_ADDRESS, dst=FIRST_MAC_ADDRESS) / b"queued reply").ljust(1000),
                          (INTERFACE, 0))
    assert query_qdisc_backlog(cluster) > 100_000


def query_qdisc_backlog(cluster, interface=INTERFACE):
    output = cluster.run_in("host-0", *f"tc -json -stats qdisc show dev {interface} root".split()).stdout
    return json.loads(output)[0]["backlog"]


def wait_for_qdisc_refusal(cluster):
    wait_until(lambda: "the qdisc tbf of the persistent TAP" in cluster.run_cli(
        "diagnose", "vm", "web", check=False).stdout)


def test_persistent_tap_has_no_nat_while_its_qdisc_can_delay_replies(cluster):
    declare_persistent_tap(cluster)
    cluster.run_in("host-0", *f"tc qdisc add dev {INTERFACE} root pfifo".split())
    with open_tap(cluster) as tap:
        flow = TapFlow(cluster, tap)

        add_bandwidth_limit(cluster)

        wait_for_qdisc_refusal(cluster)
        assert cluster.get_metric("host-0", "blocknat_agent_unattached_vms") == 1
        assert not flow.passes_reply(tap)
        cluster.run_in("host-0", *f"tc qdisc delete dev {INTERFACE} root".split())
        TapFlow(cluster, tap)


@on_one_path
def test_tap_that_ends_with_its_process_keeps_the_nat_behind_a_qdisc(cluster):
    with open_tap(cluster) as tap:
        run_ip_commands(cluster, "host-0", f"link set {INTERFACE} up")
        add_bandwidth_limit(cluster)
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
        TapFlow(cluster, tap)


@pytest.mark.skipif(KERNEL_VERSION < (6, 8), reason="needs Linux 6.8")
@on_one_path
def test_agent_empties_the_qdisc_of_a_closed_tap(cluster):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)
        fill_qdisc(cluster)
        wait_for_qdisc_refusal(cluster)
    declare_vm(cluster, "later", "10.0.0.7", "port7")  # This waits for a pass.

    with open_tap(cluster) as tap:
        assert not receives_text(tap, b"queued reply")


@pytest.mark.parametrize("agent_state, device", [("paused", INTERFACE), ("dead", INTERFACE), ("dead", "shaper")])
@on_one_path
def test_qdisc_that_is_added_without_the_agent_keeps_no_reply_for_the_next_process(cluster, agent_state, device):
    run_ip_commands(cluster, "host-0", f"tuntap add {INTERFACE} mode tap", f"link set {INTERFACE} up")
    if device != INTERFACE:
        cluster.run_in("host-0", "sh", "-ec", f"""ip link add shaper up type ifb; tc qdisc add dev {INTERFACE} clsact
            tc filter add dev {INTERFACE} egress u32 match u32 0 0 action mirred egress redirect dev shaper""")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with set_agent_state(cluster, agent_state):
            cluster.run_in("host-0", *f"tc qdisc add dev {device} root tbf rate 80kbit burst 2kb limit 1mb".split())
            for _ in range(100):
                flow.server.sendto(b"queued reply".ljust(1000), flow.public_endpoint)

            # Whether a backlog survives the close depends on when Linux last handled a carrier.
            assert not receives_text(first_tap, b"queued reply")
            assert query_qdisc_backlog(cluster, device) < 1000
            with reopen_tap(cluster, first_tap) as second_tap:
                assert not receives_text(second_tap, b"queued reply")


@on_one_path
def test_flush_of_the_hosts_neighbors_keeps_the_replies_of_a_dead_agent(cluster):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with set_agent_state(cluster, "dead"):
            run_ip_commands(cluster, "host-0", "neigh flush all")
            wait_until(lambda: flow.passes_reply(first_tap))
            with reopen_tap(cluster, first_tap) as second_tap:
                assert not flow.passes_reply(second_tap)


def test_requests_in_the_qdisc_of_the_agents_tap_end_with_their_guest(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    cluster.run_in("host-0", *"tc qdisc add dev nat0 root tbf rate 8kbit burst 2kb limit 1mb".split())
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="user_space") == 1)
    cluster.has_fast_path = False
    flow.client.setblocking(False)

    def has_backlog():
        with contextlib.suppress(BlockingIOError):
            for _ in range(100):
                flow.client.sendto(bytes(1000), flow.server.getsockname())
        return query_qdisc_backlog(cluster, "nat0") > 50_000

    wait_until(has_backlog)

    run_ip_commands(cluster, "host-0", "link delete first0")

    wait_until(lambda: query_qdisc_backlog(cluster, "nat0") < 2000)
    create_guest("second0", SECOND_MAC_ADDRESS, "master br0").open_flow()


def open_ifb_flow(cluster, tap, tool="tc"):
    run_ip_commands(cluster, "host-0", "link add shaper up type ifb")
    if tool == "tcx":
        cluster.call_in("host-0", lambda: attach_redirect_program(INTERFACE, "shaper"))
    else:
        cluster.run_in("host-0", "sh", "-ec", IFB_REDIRECTS[tool])
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="user_space") == 1)
    cluster.has_fast_path = False
    return TapFlow(cluster, tap)


def fill_ifb(cluster, tap, flow, request_count):
    cluster.run_in("host-0", *"tc qdisc add dev shaper root tbf rate 8kbit burst 2kb limit 1mb".split())
    for _ in range(request_count):
        tap.write(flow.request)


def test_requests_in_an_ifb_open_no_flow_after_their_tap_is_closed(cluster):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = open_ifb_flow(cluster, tap)
        fill_ifb(cluster, tap, flow, request_count=80)
    wait_until(lambda: query_qdisc_backlog(cluster, "shaper") == 0)
    cluster.run_in("host-0", *"tc qdisc delete dev shaper root".split())

    while endpoint := receive_token(flow.server, b"request", timeout=0.5):
        flow.public_endpoint = endpoint
    with open_tap(cluster) as tap:
        wait_until(lambda: get_link(cluster, "host-0", INTERFACE)["operstate"] == "UP")
        assert not flow.passes_reply(tap)
        TapFlow(cluster, tap)


@pytest.mark.parametrize("tool", [
    *IFB_REDIRECTS, pytest.param("tcx", marks=pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="needs tcx"))])
@on_one_path
def test_requests_in_an_ifb_open_no_flow_for_the_next_process(cluster, tool):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = open_ifb_flow(cluster, tap, tool)
        fill_ifb(cluster, tap, flow, request_count=900)
    declare_vm(cluster, "later", "10.0.0.7", "port7")  # This waits for a pass.

    with open_tap(cluster) as tap:
        for _ in range(100):
            flow.public_endpoint = receive_token(flow.server, b"request", timeout=0.03) or flow.public_endpoint
        assert not flow.passes_reply(tap)
    wait_until(lambda: "a backlog in the IFB shaper" in cluster.run_cli("diagnose", "vm", "web", check=False).stdout)


@on_one_path
def test_persistent_tap_whose_filter_cannot_redirect_keeps_the_nat_beside_a_shaped_ifb(cluster):
    cluster.run_in("host-0", "sh", "-ec", f"""
        ip link add shaper up type ifb; tc qdisc add dev shaper root tbf rate 8kbit burst 2kb limit 1mb
        ip tuntap add {INTERFACE} mode tap; ip link set {INTERFACE} up; tc qdisc add dev {INTERFACE} ingress
        tc filter add dev {INTERFACE} ingress u32 match ip dport 25 0xffff flowid 1:1
        nft 'table netdev mail {{ chain requests {{
            type filter hook ingress device "{INTERFACE}" priority 0; tcp dport 25 drop; }}; }}'""")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    cluster.has_fast_path = False

    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)
