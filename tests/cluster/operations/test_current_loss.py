"""`status` and `diagnose vm` name a fault that makes every connection of a VM fail (AP12, AP14)."""

import pytest

from attachments import (FAST_PATH_MODES, PUBLIC_ADDRESSES, SERVER_ADDRESS, declare_vm, run_ip_commands, start_region,
                         wait_for_guest)
from dev_cluster import wait_until

DROP_TUNNEL_INPUT = "table inet partition { chain input { type filter hook input priority 0; udp sport 6081 drop; }; }"


def list_errors(cluster, vm_name):
    return [finding["code"] for finding in cluster.get_json("diagnose", "vm", vm_name)["findings"]
            if finding["severity"] == "error"]


def test_status_names_a_host_that_reaches_no_border(create_cluster):
    cluster = start_region(create_cluster(), "off", host_count=2)
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    declare_vm(cluster, "other", "10.0.0.6", "port1", host="host-1")
    wait_for_guest(cluster, "web")

    def find_alert():
        return next((alert for alert in cluster.get_json("status")["alerts"]
                     if alert["name"] == "HostWithoutBorder"), None)

    cluster.run_in("host-0", "nft", "-f", "-", input=DROP_TUNNEL_INPUT)
    alert = wait_until(find_alert, timeout=60)
    assert alert["outage"] and "host-0" in alert["message"] and "host-1" not in alert["message"]

    cluster.run_in("host-0", "nft", "delete table inet partition")
    wait_until(lambda: cluster.get_json("status")["healthy"], timeout=60)


def test_diagnose_names_an_address_that_the_router_drops(create_cluster):
    cluster = start_region(create_cluster(), "off")
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    declare_vm(cluster, "other", "10.0.0.6", "port1", gateway="lab")
    wait_for_guest(cluster, "web")
    # The agent reports no address until the router has returned one of its probes.
    wait_until(lambda: cluster.get_metric("border-0", "blocknat_border_address_probes_total",
                                          direction="returned") > len(PUBLIC_ADDRESSES), timeout=60)

    run_ip_commands(cluster, "router", f"route add blackhole {PUBLIC_ADDRESSES['shop']}")
    wait_until(lambda: "address_unreachable" in list_errors(cluster, "web"), timeout=60)
    assert "address_unreachable" not in list_errors(cluster, "other")

    run_ip_commands(cluster, "router", f"route delete blackhole {PUBLIC_ADDRESSES['shop']}")
    wait_until(lambda: "address_unreachable" not in list_errors(cluster, "web"), timeout=60)


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_diagnose_names_a_guest_that_has_changed_its_address(create_cluster, fast_path):
    cluster = start_region(create_cluster(), fast_path)
    declare_vm(cluster, "web", "10.0.0.5", "port0")
    wait_for_guest(cluster, "web")
    next_hop = cluster.run_in("web", "ip", "route", "show", "default").stdout.split()[2]

    run_ip_commands(cluster, "web", "address flush dev eth0", "address add 10.0.0.99/24 dev eth0",
                    f"route replace default via {next_hop} dev eth0 onlink")

    def is_diagnosed():
        assert cluster.run_in("web", "ping", "-c1", "-W0.2", SERVER_ADDRESS, check=False).returncode != 0
        return "wrong_source_address" in list_errors(cluster, "web")

    wait_until(is_diagnosed, timeout=60)
