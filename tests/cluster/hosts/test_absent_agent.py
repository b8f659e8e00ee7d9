"""While the agent is paused or dead, the fast path bypasses no new rule, and forwards what no change concerns."""

import contextlib
import os
import signal
import socket
from pathlib import Path

import pytest

from api_session import ApiSession
from attachments import FAST_PATH_MODES, UdpFlow
from dev_cluster import KERNEL_VERSION, wait_until
from host_rules import BRIDGE_RULES, FORWARDING_RULES, INTERFACE_RULES, assert_kernel_forwards, create_vm, run_region
from known_bugs import assert_fixed, mark_known_bug
from tcx_programs import attach_redirect_program

__all__ = ["create_vm"]  # A fixture.

AGENT_FAULTS = {"paused": ("pause", "resume"), "dead": ("kill", "start")}
RULES = INTERFACE_RULES | BRIDGE_RULES | FORWARDING_RULES


@pytest.fixture(scope="module", params=FAST_PATH_MODES[:1])
def cluster(request, tmp_path_factory):
    """Without the fast path, an absent agent forwards nothing."""
    yield from run_region(tmp_path_factory, request.param)


@contextlib.contextmanager
def stop_agent(cluster, agent_state):
    cluster.run_cli("dev", AGENT_FAULTS[agent_state][0], "host-0")
    try:
        yield
    finally:
        cluster.run_cli("dev", AGENT_FAULTS[agent_state][1], "host-0")
        cluster.wait_for_listener("host-0", int(cluster.get_nodes()["host-0"]["metrics"].rpartition(":")[2]))


def list_guards(cluster):
    namespace = cluster.run_in("host-0", "readlink", "/proc/self/ns/net").stdout.strip()
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (path / "comm").read_text() == "blocknat-guard\n" and os.readlink(path / "ns/net") == namespace:
                process_ids.append(int(path.name))
    return process_ids


@contextlib.contextmanager
def pause_guard(cluster):
    [process_id] = list_guards(cluster)
    os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def open_kernel_flow(cluster, vm):
    flow = UdpFlow.open(cluster, vm.name)
    assert_kernel_forwards(cluster, flow)
    return flow


def passes_new_flow(cluster, vm, flow, **options):
    """Sends to the server of `flow` from another socket."""
    flow.client = cluster.create_socket(vm.name, socket.SOCK_DGRAM)
    return flow.passes_request(**options)


@pytest.mark.parametrize("agent_state, bridge, rule_name", [
    *(("dead", None, name) for name in [*INTERFACE_RULES, "inet-prerouting", "iptables-jump"]),
    *(("dead", "br0", name) for name in ["bridge-forward-reply", "ebtables-request", "iptables-physdev"]),
    ("paused", None, "netdev-ingress"), ("paused", None, "inet-prerouting"), ("paused", "br0", "ebtables-request")])
def test_rule_applies_once_its_command_has_returned(cluster, create_vm, agent_state, bridge, rule_name):
    vm = create_vm(bridge)
    denied, allowed = open_kernel_flow(cluster, vm), open_kernel_flow(cluster, vm)
    public_endpoint = allowed.public_endpoint
    direction, command = RULES[rule_name]
    passes = getattr(UdpFlow, f"passes_{direction}")

    with stop_agent(cluster, agent_state):
        with pause_guard(cluster):
            vm.run_on_host(command, port=denied.server_port)
            assert not passes(denied)
        assert not passes(denied)

    wait_until(allowed.passes_both)
    assert_kernel_forwards(cluster, allowed)
    assert not passes(denied)
    assert allowed.public_endpoint == public_endpoint


@pytest.mark.parametrize("agent_state", AGENT_FAULTS)
def test_rule_stays_in_force_until_the_returning_agent_has_changed_the_path(cluster, create_vm, agent_state):
    vm = create_vm("br0")
    flow = open_kernel_flow(cluster, vm)
    vm.run_on_host("ip link set br0 type bridge stp_state 1")  # A new port then waits for 30 s.

    with pause_guard(cluster), stop_agent(cluster, agent_state):
        # The kernel program answers ARP once the agent is late.
        wait_until(lambda: cluster.run_in(vm.name, "ip", "neigh", "flush", "all") and flow.passes_request())
        vm.run_on_host(RULES["ebtables-request"][1], port=flow.server_port)
        assert not flow.passes_request()
    create_vm()  # This waits for a pass.

    assert not flow.passes_request()


@pytest.mark.parametrize("agent_state", AGENT_FAULTS)
def test_legacy_rule_applies_without_a_notification(cluster, create_vm, agent_state):
    vm = create_vm()
    flow = open_kernel_flow(cluster, vm)

    with stop_agent(cluster, agent_state):
        vm.run_on_host(RULES["legacy-raw"][1], port=flow.server_port)
        wait_until(lambda: not flow.passes_request())

        vm.run_on_host("iptables-legacy -t raw -F")
        wait_until(flow.passes_both)


@pytest.mark.skipif(KERNEL_VERSION < (6, 6), reason="needs tcx")
def test_tcx_program_applies_without_a_notification(cluster, create_vm):
    vm = create_vm()
    flow = open_kernel_flow(cluster, vm)

    with stop_agent(cluster, "dead"):
        vm.run_on_host("ip link add shaper type ifb")  # It is down, and so drops every frame.
        cluster.call_in("host-0", lambda: attach_redirect_program(vm.interface, "shaper"))
        wait_until(lambda: not flow.passes_request())


def test_flows_continue_after_changes_that_do_not_concern_their_vm(cluster, create_vm):
    vm, neighbor = create_vm(), create_vm()
    flow, neighbor_flow = open_kernel_flow(cluster, vm), open_kernel_flow(cluster, neighbor)

    with stop_agent(cluster, "dead"):
        neighbor.run_on_host("""
            nft 'table inet host {{ set banned {{ type ipv4_addr; }};
                 chain input {{ type filter hook input priority 0; ip saddr @banned drop; }}; }}'
            iptables -A FORWARD -i docker0 -j DROP; iptables-legacy -A INPUT -p tcp --dport 22 -j DROP
            iptables -A FORWARD -i {interface} -p tcp --dport 25 -j DROP""")
        wait_until(flow.passes_both)
        assert not neighbor_flow.passes_request()

        with pause_guard(cluster):
            neighbor.run_on_host("nft add element inet host banned '{{ 192.0.2.1 }}'; ip6tables -P FORWARD DROP;"
                                 "tc qdisc add dev {interface} root tbf rate 1gbit burst 1mb latency 10ms")
            wait_until(flow.passes_both)


def test_fast_path_stops_when_the_guard_of_a_dead_agent_dies(cluster, create_vm):
    flow = open_kernel_flow(cluster, create_vm())
    public_endpoint = flow.public_endpoint

    with stop_agent(cluster, "dead"):
        wait_until(flow.passes_both)
        os.kill(*list_guards(cluster), signal.SIGKILL)
        wait_until(lambda: not list_guards(cluster))
        assert not flow.passes_request()
        assert not flow.passes_reply()

    wait_until(flow.passes_reply)
    assert_kernel_forwards(cluster, flow)
    assert flow.public_endpoint == public_endpoint


def test_agent_replaces_a_dead_guard_and_keeps_a_live_one(cluster, create_vm):
    flow = open_kernel_flow(cluster, create_vm())
    [first_id] = list_guards(cluster)

    os.kill(first_id, signal.SIGKILL)
    assert_kernel_forwards(cluster, flow)
    wait_until(lambda: set(list_guards(cluster)) - {first_id})
    create_vm()  # This waits for a pass, which follows the guard's start.
    guard_ids = list_guards(cluster)
    with stop_agent(cluster, "dead"):
        wait_until(flow.passes_both)
    create_vm()

    assert list_guards(cluster) == guard_ids


@mark_known_bug("W35", "the control plane's policy reaches the fast path only through the agent")
def test_destination_that_is_denied_while_the_agent_is_dead_gets_no_new_flow(cluster, create_vm):
    vm = create_vm(gateway="lab")
    flow = open_kernel_flow(cluster, vm)
    api = ApiSession(cluster)

    with stop_agent(cluster, "dead"):
        api.send_request("PUT", "/v1/gateways/lab", {
            **api.get("/v1/gateways/lab"), "denied_destinations": [{"protocol": "udp", "ports": flow.server_port}]})
        has_passed = passes_new_flow(cluster, vm, flow, timeout=5)

    wait_until(lambda: not passes_new_flow(cluster, vm, flow), description="the returning agent's refusal")
    assert_fixed(not has_passed, "a new flow reached the denied destination")
