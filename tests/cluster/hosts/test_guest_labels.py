"""A VM with a `guest_id` follows its label, and a guest behind a switch gets replies only while it answers (P1)."""

import contextlib
import socket
import time

import pytest

from attachments import FAST_PATH_MODES, declare_vm, get_link, run_ip_commands, start_region, wait_for_guest
from dev_cluster import wait_until
from guests import (AGENT_FAULTS, FIRST_MAC_ADDRESS, INTERFACE, SECOND_MAC_ADDRESS, VethGuest, attach_guest,
                    receives_text, set_agent_state, wait_for_diagnosis)
from known_bugs import assert_fixed, mark_known_bug
from network_namespace import NetworkNamespace

on_one_path = pytest.mark.parametrize("cluster", FAST_PATH_MODES[:1], indirect=True)
# GuestIdentity::kPresenceDuration.
PRESENCE_SECONDS = 0.8


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    """Has the VM `neighbor`, whose replies show that the agent runs."""
    started = start_region(create_cluster(), request.param)
    declare_vm(started, "neighbor", "10.0.0.9", "port0", guest_id="neighbor")
    wait_for_guest(started, "neighbor")
    return started


@pytest.fixture
def create_namespace():
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(NetworkNamespace.create())


@pytest.fixture
def create_guest(cluster, create_namespace):
    return lambda *arguments: VethGuest(cluster, create_namespace(), *arguments)


def declare_guest(cluster, guest_id, interface=INTERFACE):
    declare_vm(cluster, "web", "10.0.0.5", interface, **({"guest_id": guest_id} if guest_id else {}))


def list_lease_ids(cluster):
    return {lease["id"] for lease in cluster.get_json("get", "leases")["leases"] if "web" in lease["vms"]}


def test_vm_follows_its_label_without_a_controller_or_a_disk(cluster, create_guest):
    first_guest, second_guest = create_guest("veth7", FIRST_MAC_ADDRESS), create_guest("veth8", SECOND_MAC_ADDRESS)
    declare_guest(cluster, "a" * 100)
    wait_for_diagnosis(cluster, "blocknat attach --guest-id aaa")
    attach_guest(cluster, "a" * 100, "veth7")
    flow = first_guest.open_flow()
    cluster.run_cli("dev", "kill", "controller-0")
    guests_path = next(cluster.directory.rglob("host-0/**/guests"))
    guests_path.unlink()
    guests_path.mkdir()

    attach_guest(cluster, "a" * 100, "veth8")

    assert not first_guest.captures_reply(flow)
    second_guest.open_flow()
    assert not second_guest.captures_reply(flow)
    assert not first_guest.create_flow().passes_request()


def test_relabeled_device_gets_no_reply_whatever_the_agents_state(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    attach_guest(cluster, "first", INTERFACE)
    declare_guest(cluster, "first")

    for agent_state in AGENT_FAULTS:
        flow = guest.open_flow()
        with set_agent_state(cluster, agent_state):
            attach_guest(cluster, "second", INTERFACE)
            assert not guest.captures_reply(flow), agent_state
            attach_guest(cluster, "first", INTERFACE)
        guest.open_flow()
        assert not guest.captures_reply(flow), agent_state


@pytest.mark.parametrize("is_labeled_first", [False, True])
@on_one_path
def test_first_guest_id_keeps_the_flows_and_a_second_gives_new_leases(cluster, create_guest, is_labeled_first):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_guest(cluster, None)
    flow = guest.open_flow()
    lease_ids = list_lease_ids(cluster)

    if is_labeled_first:
        attach_guest(cluster, "first", INTERFACE)
        with set_agent_state(cluster, "dead"):
            pass
    declare_guest(cluster, "first")
    attach_guest(cluster, "first", INTERFACE)
    with set_agent_state(cluster, "dead"):
        pass
    wait_until(flow.passes_reply)
    assert list_lease_ids(cluster) == lease_ids

    declare_guest(cluster, "second")
    assert not guest.captures_reply(flow)
    assert not guest.create_flow().passes_request()
    attach_guest(cluster, "second", INTERFACE)
    guest.open_flow()
    assert not guest.captures_reply(flow)
    assert list_lease_ids(cluster).isdisjoint(lease_ids)


@on_one_path
def test_vm_without_a_guest_id_gets_no_labeled_device_of_an_unknown_guest(cluster, create_guest):
    declare_guest(cluster, None)
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)

    attach_guest(cluster, "other", INTERFACE)

    wait_for_diagnosis(cluster, "has the label of a guest")
    assert not guest.create_flow().passes_request()


@on_one_path
def test_attach_rejects_bad_input_and_changes_nothing(cluster):
    for guest_id, device, message in [("a/b", "port0", "must be 1 to 100"), ("a" * 101, "port0", "must be 1 to 100"),
                                      ("neighbor", "missing0", "no Ethernet device"),
                                      ("neighbor", "lo", "no Ethernet device")]:
        result = attach_guest(cluster, guest_id, device, check=False)
        assert result.returncode == 1 and message in result.stderr
    assert get_link(cluster, "host-0", "port0")["altnames"] == ["blocknat-guest.neighbor"]


class SwitchedGuest(VethGuest):
    """A guest on a port of the bridge in `switch`."""

    def __init__(self, cluster, switch, namespace, mac_address, interface="trunk0"):
        self.cluster, self.interface = cluster, interface
        switch.run_script(f"ip link add guest0 master br0 up type veth peer name eth0 address {mac_address} "
                          f"netns {namespace.path}")
        self.take_device(namespace)


def create_switch(cluster, switch, interface, guest_id=None):
    """Declares the VM `web` on `interface`, from which trunk0 leads to a bridge in `switch`."""
    run_ip_commands(cluster, "host-0", f"link add trunk0 up type veth peer name uplink0 netns {switch.path}")
    switch.run_script("ip link add br0 up type bridge; ip link set uplink0 master br0 up")
    if interface == INTERFACE:
        run_ip_commands(cluster, "host-0", f"link property add dev trunk0 altname {INTERFACE}")
    if guest_id:
        attach_guest(cluster, guest_id, "trunk0")
    declare_guest(cluster, guest_id, interface)
    if interface != INTERFACE:
        wait_until(lambda: "master" in (get_link(cluster, "host-0", "nat0") or {}), description="the dev cluster")
        run_ip_commands(cluster, "host-0", "link add br0 up type bridge", "link set trunk0 master br0",
                        "link set nat0 master br0")
    return switch


@pytest.mark.parametrize("interface", [INTERFACE, "tap:nat0"])
def test_successor_behind_a_switch_gets_no_reply(cluster, create_namespace, interface):
    switch = create_switch(cluster, create_namespace(), interface)
    guest = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS)
    flow = guest.open_flow()

    switch.run_script("ip link delete guest0")
    time.sleep(PRESENCE_SECONDS)
    stranger = SwitchedGuest(cluster, switch, create_namespace(), SECOND_MAC_ADDRESS)
    assert not stranger.captures_reply(flow)

    wait_for_diagnosis(cluster, "answers no ARP request")
    switch.run_script("ip link delete guest0")
    clone = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS)
    clone.open_flow()
    assert not clone.captures_reply(flow)


@on_one_path
def test_no_reply_follows_a_veths_peer_into_a_switch(cluster, create_guest, create_namespace):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_guest(cluster, None)
    flow = guest.open_flow()

    with set_agent_state(cluster, "paused"):
        guest.namespace.run_script("ip link add br0 up type bridge; ip link set eth0 master br0;"
                                   "ip address flush eth0; ip link set eth0 address 06:00:00:00:00:77")
        stranger = SwitchedGuest(cluster, guest.namespace, create_namespace(), SECOND_MAC_ADDRESS, INTERFACE)
        assert not stranger.captures_reply(flow)


@on_one_path
def test_dead_agent_stops_the_replies_behind_a_switch_and_keeps_the_flows(cluster, create_namespace):
    switch = create_switch(cluster, create_namespace(), INTERFACE)
    guest = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS)
    flow = guest.open_flow()

    with set_agent_state(cluster, "dead"):
        time.sleep(PRESENCE_SECONDS)
        assert not guest.captures_reply(flow)

    wait_until(flow.passes_reply)


def test_labeled_guest_behind_a_switch_keeps_its_flows_through_a_pause(cluster, create_namespace):
    switch = create_switch(cluster, create_namespace(), INTERFACE, guest_id="web")
    guest = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS)
    flow = guest.open_flow()
    capture = switch.call(lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0003)))

    switch.run_script("ip link set guest0 nomaster")
    wait_for_diagnosis(cluster, "answers no ARP request")
    flow.server.sendto(b"flooded reply", flow.public_endpoint)
    assert not receives_text(capture, b"flooded reply")

    switch.run_script("ip link set guest0 master br0")
    wait_until(flow.passes_reply)


@mark_known_bug("W12", "behind a switch, a successor with the guest's MAC and IP addresses inherits its flows")
@on_one_path
def test_clone_behind_a_switch_gets_no_reply_of_a_labeled_guest(cluster, create_namespace):
    switch = create_switch(cluster, create_namespace(), INTERFACE, guest_id="web")
    flow = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS).open_flow()

    switch.run_script("ip link delete guest0")
    wait_for_diagnosis(cluster, "answers no ARP request")
    clone = SwitchedGuest(cluster, switch, create_namespace(), FIRST_MAC_ADDRESS)
    clone.open_flow()

    assert_fixed(not clone.captures_reply(flow), "the clone received a reply to its predecessor")


@mark_known_bug("W16", "without a guest_id, a clone on a new device uses the VM's gateway")
@on_one_path
def test_clone_of_a_guest_without_a_label_is_refused(cluster, create_guest):
    guest = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    declare_guest(cluster, None)
    flow = guest.open_flow()

    run_ip_commands(cluster, "host-0", f"link delete {INTERFACE}")
    clone = create_guest(INTERFACE, FIRST_MAC_ADDRESS)
    clone_flow = clone.create_flow()
    is_accepted = any(clone_flow.passes_request(timeout=0.5) for _ in range(40))

    assert not clone.captures_reply(flow)
    assert_fixed(not is_accepted, "the clone's request left through the gateway of its predecessor")
