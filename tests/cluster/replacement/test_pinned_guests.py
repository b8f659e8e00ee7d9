"""A VM without a guest_id accepts only the guest whose MAC address it has saved (P1)."""

import time

from scapy.layers.inet import IP, UDP
from scapy.layers.l2 import Ether

from attachments import UdpFlow, declare_vm, get_link, run_ip_commands, wait_for_guest
from dev_cluster import wait_until
from guests import FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, TapFlow, attach_guest, open_tap, wait_for_diagnosis
from replaced_guests import assert_is_refused, declare_persistent_tap, get_guests_path, on_one_path
from tcp_pairs import SERVER_ADDRESS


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
