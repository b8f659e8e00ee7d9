"""A guest that replaces another gets none of its replies (P1), whatever the agent's state and disk."""

import contextlib
import json
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest
from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from attachments import (FAST_PATH_MODES, UdpFlow, declare_vm, get_link, receive_token, run_ip_commands, start_region,
                         wait_for_guest)
from dev_cluster import KERNEL_VERSION, wait_until
from guests import (AGENT_FAULTS, FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, TapFlow, VethGuest, attach_guest,
                    open_tap, receives_text, set_agent_state, wait_for_diagnosis, wait_for_fast_path)
from network_namespace import NetworkNamespace
from released_programs import build_released_programs
from repository import BINARY_DIRECTORY
from tcp_pairs import SERVER_ADDRESS
from tcx_programs import attach_redirect_program

SO_SNDBUFFORCE = 32
IFB_REDIRECTS = {
    "tc": f"""tc qdisc replace dev {INTERFACE} ingress
        tc filter add dev {INTERFACE} ingress u32 match u32 0 0 action mirred egress redirect dev shaper""",
    "nft": f"""nft 'table netdev shaping {{ chain requests {{
        type filter hook ingress device "{INTERFACE}" priority 0; fwd to shaper; }}; }}'"""}

# For the daemon's own decisions, which are the same on both packet paths.
on_one_path = pytest.mark.parametrize("cluster", FAST_PATH_MODES[:1], indirect=True)


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    """Has the VM `neighbor`, whose replies show that the agent runs."""
    started = start_region(create_cluster(), request.param)
    declare_vm(started, "neighbor", "10.0.0.9", "port0")
    wait_for_guest(started, "neighbor")
    return started


@pytest.fixture
def create_guest(cluster):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: VethGuest(cluster, stack.enter_context(NetworkNamespace.create()), *arguments)


def get_guests_path(cluster):
    return next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"


def list_bridge_entries(cluster):
    return cluster.run_in("host-0", "bridge", "fdb", "show", "br", "br0").stdout


def expire_bridge_entries(cluster):
    run_ip_commands(cluster, "host-0", "link set br0 type bridge ageing_time 1")
    wait_until(lambda: all("permanent" in line or "static" in line
                           for line in list_bridge_entries(cluster).splitlines()))


def declare_own_tap(cluster, create_guest):
    """Returns the guest behind `tap:nat0` on br0."""
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link add br1 up type bridge")
    guest = create_guest("first0", FIRST_MAC_ADDRESS, "master br0")
    declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")
    wait_until(lambda: "master" in (get_link(cluster, "host-0", "nat0") or {}), description="the dev cluster's bridge")
    run_ip_commands(cluster, "host-0", "link set nat0 master br0")
    return guest


def test_flows_end_when_the_agents_tap_changes_its_bridge(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")

    run_ip_commands(cluster, "host-0", "link set nat0 master br1")

    wait_until(lambda: not successor.captures_reply(flow), timeout=10)
    assert not successor.captures_reply(flow)
    successor.open_flow()


def test_no_reply_follows_the_tap_of_a_paused_agent_to_another_bridge(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")

    with set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", "link set nat0 master br1")
        flow.server.sendto(b"late reply", flow.public_endpoint)

    assert not successor.captures_reply(flow)


@pytest.mark.parametrize("had_second_port", [False, True])
@on_one_path
def test_no_reply_follows_a_tap_that_was_the_only_port_of_its_bridge(cluster, create_guest, had_second_port):
    guest = declare_own_tap(cluster, create_guest)
    guest.open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")
    with NetworkNamespace.create() as namespace:
        def open_macvlan_flow():
            run_ip_commands(cluster, "host-0", "link set first0 nomaster",
                            f"link add eth0 link br0 netns {namespace.path} type macvlan")
            namespace.run_script("ip link set eth0 up; ip address add 10.0.0.5/32 dev eth0;"
                                 "ip route add default via 169.254.1.1 dev eth0 onlink")
            flow = UdpFlow(cluster, namespace.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
            wait_until(flow.passes_both)
            wait_for_fast_path(cluster, flow.passes_both)
            return flow

        flow = open_macvlan_flow()
        if had_second_port:
            namespace.run_script("ip link delete eth0")
            run_ip_commands(cluster, "host-0", "link set first0 master br0")
            guest.open_flow()
            flow = open_macvlan_flow()

        with set_agent_state(cluster, "paused"):
            run_ip_commands(cluster, "host-0", "link set nat0 master br1")
            assert not successor.captures_reply(flow)


@on_one_path
def test_no_reply_follows_a_tap_without_a_bridge_that_joins_one(cluster, create_guest):
    declare_own_tap(cluster, create_guest).open_flow()
    successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br1")
    with NetworkNamespace.create() as namespace:
        run_ip_commands(cluster, "host-0", "link set nat0 nomaster",
                        f"link add eth0 link nat0 netns {namespace.path} type macvlan")
        namespace.run_script("ip link set eth0 up; ip address add 10.0.0.5/32 dev eth0;"
                             "ip route add default via 169.254.1.1 dev eth0 onlink")
        flow = UdpFlow(cluster, namespace.call(lambda: socket.socket(type=socket.SOCK_DGRAM)))
        for _ in range(10):
            wait_until(flow.passes_both)

        with set_agent_state(cluster, "paused"):
            namespace.run_script("ip link delete eth0")
            run_ip_commands(cluster, "host-0", "link set nat0 master br1")
            assert not successor.captures_reply(flow)

    assert not successor.captures_reply(flow)


@on_one_path
def test_guest_of_the_agents_tap_has_no_flow_before_its_bridge_entry_is_static(cluster, create_guest):
    guest = declare_own_tap(cluster, create_guest)
    guest.open_flow()

    with delay_interface_passes(cluster):
        guest.namespace.run_script(f"ip link set eth0 address {SECOND_MAC_ADDRESS}")
        flow = guest.create_flow()
        assert not any(flow.passes_request() for _ in range(5))

    wait_until(flow.passes_both)
    assert f"{SECOND_MAC_ADDRESS} dev first0 sticky" in list_bridge_entries(cluster)
    wait_for_fast_path(cluster, flow.passes_both)


@on_one_path
def test_reload_waits_for_the_held_request_of_a_new_guest(cluster, create_guest):
    guest = declare_own_tap(cluster, create_guest)

    def passes_held_request(mac_address):
        guest.open_flow()
        agent_pid = cluster.get_nodes()["host-0"]["pid"]
        flow = guest.create_flow()
        attachment_count = count_attachments(cluster)
        guest.namespace.run_script(f"ip link set eth0 address {mac_address}")
        flow.passes_request(timeout=0.1)  # A new station's first packet starts a hold of 1 s.
        flow.client.sendto(b"held request", flow.server.getsockname())
        os.kill(agent_pid, signal.SIGHUP)
        wait_until(lambda: count_attachments(cluster) > attachment_count)
        return receive_token(flow.server, b"held request", timeout=3)

    # An agent that stalls for 1 s discards its queued packets.
    assert any(passes_held_request(f"02:00:00:00:01:0{index}") for index in range(4))


def test_no_reply_follows_the_guests_port_of_a_paused_agent_to_its_successor(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", "link set first0 nomaster")
        successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br0")
        flow.server.sendto(b"late reply", flow.public_endpoint)

    assert not successor.captures_reply(flow)


@on_one_path
def test_aging_of_a_bridges_entries_keeps_the_replies_of_a_paused_agent(cluster, create_guest):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, "paused"):
        expire_bridge_entries(cluster)
        wait_until(flow.passes_reply)


@pytest.mark.parametrize("mac_address", [FIRST_MAC_ADDRESS, SECOND_MAC_ADDRESS])
@on_one_path
def test_third_port_on_the_bridge_of_a_paused_agents_tap_gets_no_reply(cluster, create_guest, mac_address):
    flow = declare_own_tap(cluster, create_guest).open_flow()
    wait_until(lambda: f"{FIRST_MAC_ADDRESS} dev first0 sticky" in list_bridge_entries(cluster))

    with set_agent_state(cluster, "paused"):
        neighbor = create_guest("second0", mac_address, "master br0")
        if mac_address == FIRST_MAC_ADDRESS:
            neighbor.create_flow().passes_request(timeout=0.01)
        else:
            expire_bridge_entries(cluster)
        assert not neighbor.captures_reply(flow)


@pytest.mark.parametrize("agent_state", ["running", "paused"])
def test_next_port_on_the_bridge_of_the_agents_tap_gets_no_reply(cluster, create_guest, agent_state):
    flow = declare_own_tap(cluster, create_guest).open_flow()

    with set_agent_state(cluster, agent_state):
        run_ip_commands(cluster, "host-0", "link delete first0")
        successor = create_guest("second0", SECOND_MAC_ADDRESS, "master br0")
        assert not successor.captures_reply(flow)

    assert not successor.captures_reply(flow)
    successor.open_flow()


@pytest.mark.parametrize("agent_state", ["paused", "dead"])
def test_interface_with_a_deleted_ones_index_and_addresses_gets_no_reply(cluster, create_guest, agent_state):
    arguments = INTERFACE, FIRST_MAC_ADDRESS, "index 900 address 06:00:00:00:00:01"
    guest = create_guest(*arguments)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with set_agent_state(cluster, agent_state):
        run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
        successor = create_guest(*arguments)
        assert not successor.captures_reply(flow)

    successor.open_flow()
    assert not successor.captures_reply(flow)


def test_flows_survive_changes_that_keep_the_interface(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    for commands in ([f"neigh flush dev {INTERFACE} nud all"], [f"link set {INTERFACE} address 06:00:00:00:00:02"],
                     [f"link set {INTERFACE} down", f"link set {INTERFACE} up"]):
        run_ip_commands(cluster, "host-0", *commands)
        wait_until(flow.passes_reply)
        wait_for_fast_path(cluster, flow.passes_reply)

    with set_agent_state(cluster, "dead"):
        guest.namespace.run_script("ip link set eth0 down; ip link set eth0 up;"
                                   "ip route replace default via 169.254.1.1 dev eth0 onlink")
        wait_until(lambda: not cluster.has_fast_path or flow.passes_reply())
    wait_until(flow.passes_reply)


@pytest.mark.parametrize("file_state", ["missing", "outdated"])
def test_restart_tells_guests_apart_without_a_current_guests_file(cluster, create_guest, file_state):
    path = get_guests_path(cluster)
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()
    wait_until(lambda: path.exists() and FIRST_MAC_ADDRESS.replace(":", "") in path.read_text())
    first_records = path.read_text()

    def revert_file():
        path.unlink(missing_ok=True)
        if file_state == "outdated":
            path.write_text(first_records)

    with set_agent_state(cluster, "dead"):
        revert_file()
        run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
        successor = create_guest(INTERFACE, SECOND_MAC_ADDRESS)
    successor_flow = successor.open_flow()
    assert not successor.captures_reply(flow)

    with set_agent_state(cluster, "dead"):
        revert_file()
    wait_until(successor_flow.passes_reply)


def declare_persistent_tap(cluster, **fields):
    run_ip_commands(cluster, "host-0", f"tuntap add {INTERFACE} mode tap", f"link set {INTERFACE} up")
    if "guest_id" in fields:
        attach_guest(cluster, fields["guest_id"], INTERFACE)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE, **fields)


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


def delay_interface_passes(cluster):
    """Stops each pass of the agent over the interfaces before it has a result."""
    return trace_agent(cluster, "-o", "/dev/null", "-P", "/proc/sys/net/bridge/bridge-nf-call-iptables",
                       "--trace=openat", "--inject=openat:delay_enter=600s")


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


def reopen_tap(cluster, tap):
    """Linux has usually not yet handled the lost carrier when this returns."""
    tap.close()
    return open_tap(cluster)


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


def count_attachments(cluster):
    return (cluster.log_directory / "host-0.log").read_text().count("vm=web attached")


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


@pytest.mark.parametrize("interface", [INTERFACE, "veth0"])
def test_flows_end_when_a_veths_peer_moves_to_another_namespace(cluster, create_guest, interface):
    guest = create_guest(interface, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", interface)
    flow = guest.open_flow()
    attachment_count = count_attachments(cluster)

    with NetworkNamespace.create() as namespace:
        guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        guest.take_device(namespace)
        wait_until(lambda: count_attachments(cluster) > attachment_count)
        guest.open_flow()
        assert not guest.captures_reply(flow)

        if interface == "veth0":  # The VM keeps its pin.
            attachment_count = count_attachments(cluster)
            with NetworkNamespace.create() as last_namespace:
                namespace.run_script(f"ip link set eth0 netns {last_namespace.path} address {SECOND_MAC_ADDRESS}")
                guest.take_device(last_namespace)
                wait_until(lambda: count_attachments(cluster) > attachment_count)
                assert_is_refused(guest)


@pytest.mark.parametrize("agent_state", ["paused", "dead"])
@on_one_path
def test_no_reply_follows_a_veths_peer_while_the_agent_is_stopped(cluster, create_guest, agent_state):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, agent_state):
        guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        guest.take_device(namespace)
        has_reply = any(guest.captures_reply(flow) for _ in range(10))

    assert not has_reply


@on_one_path
def test_restarted_agent_watches_a_veths_peer_through_each_move(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    guest.open_flow()
    attachment_count = count_attachments(cluster)
    cluster.run_cli("dev", "kill", "host-0")
    cluster.run_cli("dev", "start", "host-0")

    with contextlib.ExitStack() as stack:
        for peer_index in 700, 701:
            wait_until(lambda: count_attachments(cluster) > attachment_count)
            flow = guest.open_flow()
            attachment_count = count_attachments(cluster)
            namespace = stack.enter_context(NetworkNamespace.create())
            with set_agent_state(cluster, "paused"):
                guest.namespace.run_script(f"ip link set eth0 netns {namespace.path} index {peer_index} up")
                guest.take_device(namespace)
                assert not guest.captures_reply(flow)


@on_one_path
def test_move_of_another_veths_peer_keeps_the_replies_of_a_paused_agent(cluster, create_guest):
    guest, other_guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS), create_guest("other0", SECOND_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    flow = guest.open_flow()

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, "paused"):
        other_guest.namespace.run_script(f"ip link set eth0 netns {namespace.path}")
        wait_until(flow.passes_reply)


@on_one_path
def test_veth_in_another_namespace_does_not_end_the_flows_of_the_vm_with_its_index(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS, "index 900")
    moved_guest = create_guest("bn-moved", SECOND_MAC_ADDRESS, "index 901")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    declare_vm(cluster, "moved", "10.0.0.5", "bn-moved", gateway="lab")
    flow, moved_flow = guest.open_flow(), moved_guest.open_flow()

    def is_moved_link_up():
        return "state UP" in subprocess.check_output(["ip", "link", "show", "bn-moved"], text=True)

    with NetworkNamespace.create() as namespace, set_agent_state(cluster, "paused"):
        run_ip_commands(cluster, "host-0", f"link set bn-moved netns {namespace.path} index 900 up")
        moved_guest.namespace.run_script("ip neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0")
        wait_until(lambda: namespace.call(is_moved_link_up))
        for _ in range(3):
            assert not moved_flow.passes_request()

    wait_until(flow.passes_reply)


@on_one_path
def test_veth_in_another_namespace_does_not_act_as_the_next_interface_with_its_index(cluster, create_guest):
    moved_guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS, "index 900")
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    moved_flow = moved_guest.open_flow()

    def count_requests():
        return cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound")

    with NetworkNamespace.create() as namespace:
        with set_agent_state(cluster, "dead"):
            run_ip_commands(cluster, "host-0", f"link set {INTERFACE} netns {namespace.path} index 900 up")
            guest = create_guest(INTERFACE, SECOND_MAC_ADDRESS, "index 900")
        flow = guest.open_flow()
        initial_count = count_requests()
        wait_until(lambda: flow.passes_both() and count_requests() > initial_count, description="the new link")

        moved_guest.namespace.run_script("ip neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0")
        for _ in range(3):
            assert not moved_flow.passes_request()
        wait_until(flow.passes_reply)


@contextlib.contextmanager
def trace_agent(cluster, *arguments):
    pid = cluster.get_nodes()["host-0"]["pid"]
    with subprocess.Popen(["strace", "-f", "-p", str(pid), *arguments], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert any("attached" in line for line in tracer.stderr)
            yield
        finally:
            tracer.kill()


@on_one_path
def test_apply_waits_until_the_agent_has_created_its_tap(cluster):
    with trace_agent(cluster, "-o", "/dev/null", "-P", "/dev/net/tun", "--trace=openat",
                     "--inject=openat:delay_enter=2s"):
        declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")

        assert get_link(cluster, "host-0", "nat0")


@on_one_path
def test_apply_waits_until_the_gateway_port_forwards(cluster, create_guest):
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge")
    cluster.run_in("host-0", "nft", """table bridge guard { chain filter {
        type filter hook forward priority 0; udp dport 1 drop; }; }""")
    create_guest(INTERFACE, FIRST_MAC_ADDRESS, "master br0")
    run_ip_commands(cluster, "host-0", "link set br0 type bridge forward_delay 200",
                    "link set br0 type bridge stp_state 1")
    start_time = time.monotonic()

    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)

    has_timed_out = time.monotonic() - start_time >= 5  # kGatewayPortTimeout
    assert has_timed_out or cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="gateway_port") == 1


def stop_agent_before_write(cluster, trace_path):
    """Stops each thread of the agent at the entry of a system call that writes to INTERFACE."""
    interface_index = str(get_link(cluster, "host-0", INTERFACE)["ifindex"])
    rows = map(str.split, cluster.run_in("host-0", "cat", "/proc/net/packet").stdout.splitlines())
    [inode] = [row[-1] for row in rows if row[3:5] == ["0800", interface_index]]
    return trace_agent(cluster, "-s", "200", "-o", trace_path, "-P", f"socket:[{inode}]", "--trace=write,writev",
                       "--inject=write,writev:delay_enter=600s")


def delivers_stopped_write_to_next_process(cluster, trace_path):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as first_tap:
        flow = TapFlow(cluster, first_tap)

        with stop_agent_before_write(cluster, trace_path):
            wait_until(lambda: flow.server.sendto(b"late reply", flow.public_endpoint)
                       and "late reply" in trace_path.read_text())
            first_tap.close()
            second_tap = open_tap(cluster)

    with second_tap:
        has_reply = receives_text(second_tap, b"late reply")
        TapFlow(cluster, second_tap)
    return has_reply


@pytest.mark.parametrize("cluster", FAST_PATH_MODES[1:], indirect=True)
def test_agent_that_is_stopped_before_its_write_delivers_no_reply_to_the_next_process(cluster, tmp_path):
    assert not delivers_stopped_write_to_next_process(cluster, tmp_path / "trace")


def test_agent_without_bpf_passes_no_persistent_tap_from_one_guest_to_another(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    declare_persistent_tap(cluster)

    with open_tap(cluster) as tap:
        wait_for_diagnosis(cluster, "give the VM a guest_id")
        assert cluster.get_metric("host-0", "blocknat_agent_vm_paths") == 0

        attach_guest(cluster, "first", INTERFACE)
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="first")
        TapFlow(cluster, tap)

    assert "delete the TAP" in attach_guest(cluster, "second", INTERFACE, check=False).stderr
    assert "blocknat-guest.first" in get_link(cluster, "host-0", INTERFACE)["altnames"]


def test_resumed_agent_without_bpf_delivers_no_queued_reply_to_a_relabeled_veth(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    with NetworkNamespace.create() as namespace:
        guest = VethGuest(cluster, namespace, INTERFACE, FIRST_MAC_ADDRESS)
        attach_guest(cluster, "first", INTERFACE)
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="first")
        flow = guest.open_flow()

        with delay_interface_passes(cluster):
            attach_guest(cluster, "second", INTERFACE)
            assert not guest.captures_reply(flow)


def start_wrapped_region(create_cluster, directory, agent_script):
    """Starts a region whose agent is the bash script `agent_script`."""
    for name in "blocknat-controller", "blocknat-border":
        (directory / name).symlink_to(BINARY_DIRECTORY / name)
    (directory / "blocknat-agent").write_text(f"#!/bin/bash\n{agent_script}\n")
    (directory / "blocknat-agent").chmod(0o755)
    return start_region(create_cluster(program=shutil.copy(BINARY_DIRECTORY / "blocknat", directory)), "auto")


@pytest.mark.parametrize("previous_release", [None, "0.2.0"])
def test_tap_that_is_closed_during_a_reload_loses_its_flows(create_cluster, tmp_path, previous_release):
    programs = tmp_path / "programs"
    programs.symlink_to(build_released_programs(previous_release) if previous_release else BINARY_DIRECTORY)
    cluster = start_wrapped_region(create_cluster, tmp_path, f"""
        while [[ -e {tmp_path}/delay && $* != *--check* ]]; do touch {tmp_path}/delayed; sleep 0.01; done
        exec -a "$0" {programs}/blocknat-agent "$@" """)
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = TapFlow(cluster, tap)
        path = get_guests_path(cluster)
        wait_until(lambda: path.exists() and FIRST_MAC_ADDRESS.replace(":", "") in path.read_text())
        programs.unlink()
        programs.symlink_to(BINARY_DIRECTORY)
        (tmp_path / "delay").touch()
        os.kill(cluster.get_nodes()["host-0"]["pid"], signal.SIGHUP)
        wait_until((tmp_path / "delayed").exists)
    log_path = cluster.log_directory / "host-0.log"
    attachment_count = log_path.read_text().count("vm=web attached")
    (tmp_path / "delay").unlink()
    wait_until(lambda: log_path.read_text().count("vm=web attached") > attachment_count)

    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)
        assert not flow.passes_reply(tap)


def start_region_without_bpf(create_cluster, tmp_path):
    cluster = start_wrapped_region(
        create_cluster, tmp_path, f'exec setpriv --bounding-set=-bpf,-sys_admin {BINARY_DIRECTORY}/blocknat-agent "$@"')
    assert "forwarding in user space only" in (cluster.log_directory / "host-0.log").read_text()
    return cluster


def test_resumed_agent_without_bpf_delivers_no_queued_reply_to_the_next_process(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    declare_persistent_tap(cluster, guest_id="web")

    # The agent's threads race after each pause. The last one overflows its queue of link notifications.
    for notification_count in 0, 0, 0, 500:
        with open_tap(cluster) as tap:
            flow = TapFlow(cluster, tap)
            cluster.run_cli("dev", "pause", "host-0")
            run_ip_commands(cluster, "host-0", *(f"link set lo alias {index}" for index in range(notification_count)))
        with open_tap(cluster) as tap:
            flow.server.sendto(b"queued reply", flow.public_endpoint)
            cluster.run_cli("dev", "resume", "host-0")
            assert not receives_text(tap, b"queued reply")


def test_agent_without_bpf_trusts_no_tap_before_it_has_listed_the_links(create_cluster, tmp_path):
    cluster = start_region_without_bpf(create_cluster, tmp_path)
    run_ip_commands(cluster, "host-0", f"tuntap add {INTERFACE} mode tap", f"link set {INTERFACE} up")
    attach_guest(cluster, "web", INTERFACE)

    # The thread that lists the links makes this call first.
    with open_tap(cluster) as tap, trace_agent(cluster, "-o", "/dev/null", "--trace=epoll_create1",
                                               "--inject=epoll_create1:delay_enter=1500ms"):
        declare_vm(cluster, "web", "10.0.0.5", INTERFACE, guest_id="web")
        flow = TapFlow(cluster, tap)
        cluster.run_cli("dev", "pause", "host-0")
        with reopen_tap(cluster, tap) as second_tap:
            flow.server.sendto(b"queued reply", flow.public_endpoint)
            cluster.run_cli("dev", "resume", "host-0")
            assert not receives_text(second_tap, b"queued reply")


@on_one_path
def test_close_of_a_tap_is_noticed_if_linux_keeps_its_neighbors(cluster):
    cluster.run_in("host-0", "sysctl", "net.ipv4.conf.default.arp_evict_nocarrier=0")
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        flow = TapFlow(cluster, tap)
        cluster.run_cli("dev", "kill", "host-0")

    with open_tap(cluster) as tap:
        assert not flow.passes_reply(tap)


def assert_is_refused(guest):
    flow = guest.create_flow()

    def is_refused():
        assert not flow.passes_request(), f"the guest left through {flow.public_endpoint}"
        return "belongs to another guest" in guest.cluster.run_cli("diagnose", "vm", "web", check=False).stdout

    wait_until(is_refused)
    assert is_refused()


def declare_pinned_vm(cluster, **fields):
    declare_vm(cluster, "web", "10.0.0.5", "vnet0", **fields)


def replace_vnet0(cluster, create_guest, mac_address):
    """Gives vnet0 to a new guest. The dev cluster creates it only once for a declaration."""
    run_ip_commands(cluster, "host-0", "link delete vnet0")
    return create_guest("vnet0", mac_address)


@on_one_path
def test_vm_keeps_its_pinned_guest_when_its_gateway_changes(cluster, create_guest):
    declare_pinned_vm(cluster)
    wait_for_guest(cluster, "web")
    mac_address = get_link(cluster, "web", "eth0")["address"]
    other_guest = replace_vnet0(cluster, create_guest, SECOND_MAC_ADDRESS)
    assert_is_refused(other_guest)

    declare_pinned_vm(cluster, gateway="lab")

    assert_is_refused(other_guest)
    replace_vnet0(cluster, create_guest, mac_address).open_flow()


@on_one_path
def test_guest_that_sends_nothing_is_pinned_before_a_reboot(cluster, create_guest):
    declare_pinned_vm(cluster)
    wait_until(lambda: "default" in cluster.run_in("web", "ip", "route", check=False).stdout)
    mac_address = get_link(cluster, "web", "eth0")["address"]
    wait_until(lambda: mac_address.replace(":", "") in get_guests_path(cluster).read_text(), timeout=40)

    cluster.run_cli("dev", "power-off", "host-0")
    other_guest = replace_vnet0(cluster, create_guest, SECOND_MAC_ADDRESS)
    cluster.run_cli("dev", "start", "host-0")

    assert_is_refused(other_guest)


@on_one_path
def test_clone_under_a_reused_name_is_refused_until_it_is_labeled(cluster, create_guest):
    declare_pinned_vm(cluster, guest_id="web")
    wait_for_guest(cluster, "web")

    flow = replace_vnet0(cluster, create_guest, get_link(cluster, "web", "eth0")["address"]).create_flow()

    wait_for_diagnosis(cluster, "blocknat attach --guest-id web")
    assert not any(flow.passes_request() for _ in range(3)), f"the clone left through {flow.public_endpoint}"
    attach_guest(cluster, "web", "vnet0")
    wait_until(flow.passes_both)


@on_one_path
def test_clone_of_a_pinned_guest_gets_no_reply_of_its_predecessor(cluster, create_guest):
    declare_pinned_vm(cluster)
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")

    clone = replace_vnet0(cluster, create_guest, get_link(cluster, "web", "eth0")["address"])

    clone.open_flow()
    assert not clone.captures_reply(flow)


def wait_for_dropped_request(flow, cluster):
    def is_dropped():
        assert not flow.passes_request(), f"the guest left through {flow.public_endpoint}"
        return cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="other_guest") > 0

    wait_until(is_dropped)


@on_one_path
def test_host_without_a_controller_accepts_no_successor_of_a_silent_guest(cluster, create_guest):
    create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    wait_until(lambda: cluster.get_metric("host-0", "blocknat_agent_vm_paths", path="direct") == 2)
    cluster.run_cli("dev", "kill", "controller-0")
    wait_until(lambda: "lost its session" in (cluster.log_directory / "host-0.log").read_text())
    time.sleep(3)  # The age at which the declarations count as outdated.

    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")

    wait_for_dropped_request(create_guest(INTERFACE, SECOND_MAC_ADDRESS).create_flow(), cluster)


@on_one_path
def test_host_that_has_just_lost_its_controller_accepts_no_successor_of_a_silent_guest(cluster, create_guest):
    create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    cluster.run_cli("dev", "kill", "controller-0")

    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
    flow = create_guest(INTERFACE, SECOND_MAC_ADDRESS).create_flow()

    wait_for_dropped_request(flow, cluster)


@on_one_path
def test_answer_while_a_tap_is_closed_does_not_confirm_its_next_process(cluster):
    declare_persistent_tap(cluster)
    with open_tap(cluster) as tap:
        TapFlow(cluster, tap)
    time.sleep(3)  # The controller answers a heartbeat each second.
    cluster.run_cli("dev", "kill", "controller-0")
    time.sleep(4)  # Longer than the age at which the declarations count as outdated.

    request = Ether(src=SECOND_MAC_ADDRESS, dst="02:62:0a:00:00:05") / IP(src="10.0.0.5", dst=SERVER_ADDRESS) / UDP()
    with open_tap(cluster) as tap:
        wait_until(lambda: tap.write(bytes(request))
                   and cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="other_guest") > 0)


@on_one_path
def test_host_without_a_controller_accepts_only_the_previous_guest(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_vm(cluster, "web", "10.0.0.5", INTERFACE)
    guest.open_flow()
    cluster.run_cli("dev", "kill", "controller-0")

    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
    create_guest(INTERFACE, FIRST_MAC_ADDRESS).open_flow()
    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
    flow = create_guest(INTERFACE, SECOND_MAC_ADDRESS).create_flow()

    wait_for_dropped_request(flow, cluster)
    cluster.run_cli("dev", "start", "controller-0")
    wait_until(flow.passes_both, timeout=60)
