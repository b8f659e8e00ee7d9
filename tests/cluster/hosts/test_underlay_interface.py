"""A VM that names the host's underlay device does not take that device from the other VMs."""

import json

from attachments import FAST_PATH_MODES, UdpFlow, declare_vm, start_region, wait_for_guest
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
