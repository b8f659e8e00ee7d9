"""An interface that the agent attaches carries its guest's packets, and the agent counts those that it drops."""

import json
import os
import signal
import socket
import struct
import time

import pytest

from attachments import (FAST_PATH_MODES, REGION, UdpFlow, declare_vm, get_link, run_ip_commands, start_region,
                         wait_for_guest)
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from tcp_pairs import SERVER_ADDRESS

UDP_SEGMENT = 103


def test_macvtap_is_refused_with_an_error(create_cluster):
    cluster = start_region(create_cluster(), "off")
    run_ip_commands(cluster, "host-0", "link add lower0 up type veth peer name lower1")
    if cluster.run_in("host-0", *"ip link add bn-web link lower0 up type macvtap".split(), check=False).returncode:
        pytest.skip("needs macvtap")

    declare_vm(cluster, "web", "10.0.0.5", "bn-web")

    wait_until(lambda: "is a macvtap" in cluster.run_cli("diagnose", "vm", "web", check=False).stdout)
    assert cluster.get_metric("host-0", "blocknat_agent_unattached_vms") == 1


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_tap_of_the_agent_passes_packets_of_the_vm_mtu(create_cluster, tmp_path, fast_path):
    (tmp_path / "region.json").write_text(json.dumps(REGION))
    cluster = create_cluster().start("--controllers=1", "--borders=1", "--hosts=1", "-f", tmp_path / "region.json",
                                     f"--agent-argument=--fast-path={fast_path}", "--agent-argument=--vm-mtu=8000")
    declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")
    wait_for_guest(cluster, "web")
    bridge_name = get_link(cluster, "host-0", "nat0")["master"]
    ports = json.loads(cluster.run_in("host-0", "ip", "-json", "link", "show", "master", bridge_name).stdout)
    run_ip_commands(cluster, "host-0", *(f"link set {port['ifname']} mtu 8000" for port in ports
                                         if port["ifname"] != "nat0"))
    run_ip_commands(cluster, "web", "link set eth0 mtu 8000")

    wait_until(lambda: cluster.run_in("web", "ping", "-c1", "-W1", "-Mdont", "-s7000", SERVER_ADDRESS,
                                      check=False).returncode == 0, description="a reply to 7,000 bytes")


@mark_known_bug("N227", "a reload loses the count of what an interface has just dropped")
def test_overflow_of_a_tap_is_counted_after_a_reload(create_cluster):
    cluster = start_region(create_cluster(), "off")
    declare_vm(cluster, "web", "10.0.0.5", "tap:nat0")
    wait_for_guest(cluster, "web")
    flow = UdpFlow.open(cluster, "web")
    process_id = cluster.get_nodes()["host-0"]["pid"]

    def get_drop_count():
        output = cluster.run_in("host-0", "ip", "-json", "-statistics", "link", "show", "nat0").stdout
        return json.loads(output)[0]["stats64"]["tx"]["dropped"]

    flow.client.setsockopt(socket.IPPROTO_IP, socket.IP_OPTIONS, b"\1" * 4)  # Only the agent handles IP options.
    cluster.run_cli("dev", "pause", "host-0")
    initial_drop_count = get_drop_count()
    for _ in range(200):
        flow.client.sendmsg([bytes(50 * 1200)], [(socket.SOL_UDP, UDP_SEGMENT, struct.pack("H", 1200))], 0,
                            flow.server.getsockname())
    wait_until(lambda: get_drop_count() > initial_drop_count + 1000, description="an overflow of the TAP")
    os.kill(process_id, signal.SIGHUP)
    cluster.run_cli("dev", "resume", "host-0")
    wait_until(lambda: "live handover complete" in (cluster.log_directory / "host-0.log").read_text())

    time.sleep(6)  # The agent reads the interfaces' counters every 5 s.
    count = cluster.get_metric("host-0", "blocknat_agent_interface_drops_total", interface="vm")
    assert_fixed(count > 1000, f"{count} of more than 1,000 dropped frames were counted")
