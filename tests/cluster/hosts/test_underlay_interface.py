"""A VM that names the host's underlay device does not take that device from the other VMs."""

import json

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, run_ip_commands, start_region, wait_for_guest
from dev_cluster import wait_until

pytestmark = list(FAST_PATH_MODES[0].marks)


def test_vm_on_the_underlay_device_is_refused_and_replies_stay_in_the_kernel(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    cluster.run_cli("apply", "-f", "-", input=json.dumps({"vms": [
        {"name": "mistake", "gateway": "shop", "host": "host-0", "address": "10.0.0.9", "interface": "eth0"}]}))

    def is_refused():
        return "carries the host's tunnel" in cluster.run_cli("diagnose", "vm", "mistake", check=False).stdout

    wait_until(is_refused, timeout=60)
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "start", "host-0")
    wait_for_guest(cluster, "web")
    wait_until(is_refused, timeout=60)

    flow = UdpFlow.open(cluster, "web")
    wait_until(lambda: flow.passes_both()
               and cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction="inbound"), timeout=60)


def test_vm_whose_interface_has_a_copy_of_the_underlay_address_stays_attached(create_cluster):
    cluster = start_region(create_cluster(), "on")
    for name, address, interface in ("web", "10.0.0.5", "port0"), ("other", "10.0.0.6", "port1"):
        declare_vm(cluster, name, address, interface)
        wait_for_guest(cluster, name)
    host_address = cluster.get_nodes()["host-0"]["address"]
    log_path = cluster.log_directory / "host-0.log"
    log_offset = len(log_path.read_text())

    # The error of port1 shows that the agent has examined the interfaces while only port0 had the address.
    run_ip_commands(cluster, "host-0", f"address add {host_address}/32 dev port0",
                    f"address delete {host_address}/16 dev eth0", "link set port1 down", "link set port1 name renamed")
    wait_until(lambda: "vm=other waits for its interface" in log_path.read_text()[log_offset:], timeout=60)
    run_ip_commands(cluster, "host-0", f"address add {host_address}/16 dev eth0")

    wait_for_guest(cluster, "web")
    assert "vm=web waits for its interface" not in log_path.read_text()[log_offset:]


def test_vm_whose_interface_has_a_copy_of_the_underlay_address_keeps_its_fast_path(create_cluster):
    cluster = start_region(create_cluster(), "on")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    run_ip_commands(cluster, "host-0", f"address add {cluster.get_nodes()['host-0']['address']}/32 dev port0")
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("dev", "start", "host-0")
    wait_for_guest(cluster, "web")

    flow = UdpFlow.open(cluster, "web")
    wait_until(lambda: flow.passes_both() and all(
        cluster.get_metric("host-0", "blocknat_fast_path_packets_total", direction=direction)
        for direction in ("inbound", "outbound")), timeout=60)
    assert "path=gateway_port" not in (cluster.log_directory / "host-0.log").read_text()
