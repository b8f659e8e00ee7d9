"""A VM keeps its NAT when its interface changes owner, and through slow or repeated starts of the agent."""

import os
import signal
import socket
import time

import pytest

from attachments import (FAST_PATH_MODES, PUBLIC_ADDRESSES, UdpFlow, declare_vm, run_ip_commands, start_region,
                         wait_for_guest)
from dev_cluster import wait_until

pytestmark = list(FAST_PATH_MODES[0].marks)


@pytest.fixture
def cluster(create_cluster):
    return start_region(create_cluster(), "on")


def get_data_directory(cluster):
    return next(cluster.directory.rglob("host-0/**/agent.lock")).parent


def open_bridged_flow(cluster):
    """Returns a flow in the kernel, of the VM web on port0 of a bridge."""
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    log_length = len(read_log(cluster))
    run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set port0 master br0")
    wait_until(lambda: "vm=web attached" in read_log(cluster)[log_length:])
    flow = UdpFlow.open(cluster, "web")
    wait_until(lambda: flow.passes_both()
               and cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound"))
    return flow


def read_log(cluster):
    return (cluster.log_directory / "host-0.log").read_text()


def test_vm_that_takes_over_a_bridge_port_has_the_nat(cluster):
    declare_vm(cluster, "earlier", "10.0.0.5", "bn-earlier", gateway="lab")
    flow = open_bridged_flow(cluster)

    run_ip_commands(cluster, "host-0", "link property add dev port0 altname bn-earlier")

    wait_until(lambda: flow.passes_both() and flow.public_endpoint[0] == PUBLIC_ADDRESSES["lab"])
    packet_count = cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="outbound")
    wait_until(lambda: flow.passes_both() and cluster.get_metric(
        "host-0", "blocknat_fast_path_packets_total", direction="outbound") > packet_count)


def test_bridged_vm_survives_crashes_before_the_programs_are_loaded(cluster):
    flow = open_bridged_flow(cluster)
    cluster.run_cli("dev", "kill", "host-0")

    for _ in range(3):
        log_length = len(read_log(cluster))
        cluster.run_cli("dev", "start", "host-0")
        process_id = cluster.get_nodes()["host-0"]["pid"]
        wait_until(lambda: "vm=web attached" in read_log(cluster)[log_length:])
        os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: cluster.get_nodes()["host-0"]["state"] != "running")
        wait_until(flow.passes_both)


def test_programs_continue_while_a_new_agent_waits_for_its_disk(cluster):
    flow = open_bridged_flow(cluster)
    cluster.run_cli("dev", "kill", "host-0")
    path = get_data_directory(cluster) / "guests"
    path.unlink(missing_ok=True)
    os.mkfifo(path)

    cluster.run_cli("dev", "start", "host-0")
    with open(path, "w"):
        path.unlink()
        wait_until(lambda: cluster.get_metric("host-0", "blocknat_fast_path_enabled"))
        time.sleep(3)  # Beyond the time for which any agent keeps its predecessor's programs.
        wait_until(flow.passes_both, timeout=5)

    wait_for_guest(cluster, "web")


def test_interface_that_is_down_is_diagnosed_and_keeps_its_flows(cluster):
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")

    def is_diagnosed():
        return "it is down" in cluster.run_cli("diagnose", "vm", "web", check=False).stdout

    run_ip_commands(cluster, "host-0", "link set port0 down")
    wait_until(is_diagnosed)
    assert cluster.get_metric("host-0", "blocknat_agent_unattached_vms") == 1

    run_ip_commands(cluster, "host-0", "link set port0 up")
    wait_until(lambda: not is_diagnosed())
    wait_until(flow.passes_reply)


def test_declaration_is_saved_once_the_disk_accepts_it(cluster):
    path = get_data_directory(cluster) / "declaration"
    wait_until(path.exists)
    path.unlink()
    path.mkdir()
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_until(lambda: "cannot save the host's declaration" in read_log(cluster))

    path.rmdir()

    wait_until(lambda: path.exists() and b"port0" in path.read_bytes())


@pytest.mark.parametrize("is_declared_later", [False, True])
def test_guest_that_sends_only_from_an_additional_prefix_gets_replies(cluster, is_declared_later):
    if is_declared_later:
        declare_vm(cluster, "web", "10.0.0.5", "port0")
    declare_vm(cluster, "web", "10.0.0.5", "port0", additional_prefixes=["10.8.0.0/24"])
    wait_until(lambda: "default" in cluster.run_in("web", "ip", "route", check=False).stdout)
    run_ip_commands(cluster, "web", "address add 10.8.0.2/32 dev eth0")
    client = cluster.create_socket("web", socket.SOCK_DGRAM)
    client.bind(("10.8.0.2", 0))

    wait_until(UdpFlow(cluster, client).passes_both)
