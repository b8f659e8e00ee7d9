"""A manifest that names vnetN keeps a VM bound to its guest when another guest gets that name."""

import errno
import socket
import subprocess

import pytest

from attachments import (FAST_PATH_MODES, PUBLIC_ADDRESSES, UdpFlow, declare_vm, get_link, run_ip_commands,
                         start_region, wait_for_guest)
from dev_cluster import wait_until
from tcp_pairs import SERVER_ADDRESS

ETH_P_IP = 0x0800
GUEST_NAMES = ("shop", "lab")


@pytest.fixture(params=FAST_PATH_MODES)
def cluster(request, create_cluster):
    """Has the VMs shop on vnet0 and lab on vnet1, both with the address 10.0.0.5."""
    started = start_region(create_cluster(), request.param)
    for index, name in enumerate(GUEST_NAMES):
        declare_vm(started, name, "10.0.0.5", f"vnet{index}", gateway=name)
        wait_until(lambda: "default" in started.run_in(name, "ip", "route", check=False).stdout)
    return started


def boot_guests(cluster, interfaces, mac_addresses=None, interface_addresses=None):
    """Replaces the interfaces of both guests. `interfaces` has the new name on the host for each guest."""
    mac_addresses = mac_addresses or {name: get_link(cluster, name, "eth0")["address"] for name in interfaces}
    for name in interfaces:
        run_ip_commands(cluster, name, "link delete eth0")
    with cluster.open_namespace("host-0") as host:
        for name, interface in interfaces.items():
            peer_address = f"address {interface_addresses[name]}" if interface_addresses else ""
            run_ip_commands(cluster, name, f"link add eth0 address {mac_addresses[name]} up type veth "
                                           f"peer name {interface} {peer_address} netns {host.path}",
                            "address add 10.0.0.5/32 dev eth0", "route add default via 169.254.1.1 dev eth0 onlink",
                            "neigh add 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0")
            host.run_script(f"ip link set {interface} up")


def assert_both_guests_are_refused(cluster):
    for name in GUEST_NAMES:
        flow = UdpFlow(cluster, cluster.create_socket(name, socket.SOCK_DGRAM))

        def is_refused():
            assert not flow.passes_request(), f"guest {name} left through {flow.public_endpoint}"
            return all("belongs to another guest" in cluster.run_cli("diagnose", "vm", vm_name, check=False).stdout
                       for vm_name in set(GUEST_NAMES) - {name})

        wait_until(is_refused)
        assert is_refused()


def assert_guests_use_their_gateways(cluster):
    for name, public_address in PUBLIC_ADDRESSES.items():
        assert UdpFlow.open(cluster, name).public_endpoint[0] == public_address


def get_guests_path(cluster):
    return next(cluster.directory.rglob("host-0/**/agent.lock")).parent / "guests"


def assert_unsaved_guest_is_refused(cluster):
    def is_reset():
        with cluster.create_socket("shop") as client:
            client.settimeout(1)
            result = client.connect_ex(server.getsockname())
        assert result != 0, "the guest has connected"
        return result == errno.ECONNREFUSED and cluster.get_metric(
            "host-0", "blocknat_agent_refusals_total", reason="unsaved_guest") > 0

    with cluster.create_socket("internet") as server:
        server.bind((SERVER_ADDRESS, 0))
        server.listen()
        wait_until(is_reset)
        assert not UdpFlow(cluster, cluster.create_socket("shop", socket.SOCK_DGRAM)).passes_request()


def declare_shop_vm(cluster, gateway="shop"):
    declare_vm(cluster, "shop", "10.0.0.5", "vnet0", gateway=gateway)
    wait_until(lambda: "default" in cluster.run_in("shop", "ip", "route", check=False).stdout)


@pytest.mark.parametrize("fast_path", FAST_PATH_MODES)
def test_guest_is_refused_until_its_address_is_saved(create_cluster, fast_path):
    cluster = start_region(create_cluster(), fast_path)
    get_guests_path(cluster).mkdir()
    declare_shop_vm(cluster)
    assert_unsaved_guest_is_refused(cluster)
    wait_until(lambda: "has saved its MAC address" in cluster.run_cli("diagnose", "vm", "shop", check=False).stdout)

    run_ip_commands(cluster, "host-0", "link set vnet0 mtu 1400")  # The fast path is attached again.
    assert_unsaved_guest_is_refused(cluster)
    cluster.run_cli("dev", "kill", "host-0")
    cluster.run_cli("dev", "start", "host-0")
    cluster.wait_for_listener("host-0", cluster.get_nodes()["host-0"]["metrics"].rpartition(":")[2])
    assert_unsaved_guest_is_refused(cluster)
    declare_shop_vm(cluster, gateway="lab")
    assert_unsaved_guest_is_refused(cluster)

    get_guests_path(cluster).rmdir()
    UdpFlow.open(cluster, "shop")
    assert get_link(cluster, "shop", "eth0")["address"].replace(":", "") in get_guests_path(cluster).read_text()


def test_guest_is_refused_while_the_disk_is_stalled(create_cluster):
    cluster = start_region(create_cluster(), "auto")
    with subprocess.Popen(["strace", "-f", "-p", str(cluster.get_nodes()["host-0"]["pid"]), "-o", "/dev/null",
                           "-P", f"{get_guests_path(cluster)}.tmp", "--trace=fsync,fdatasync",
                           "--inject=fsync,fdatasync:delay_enter=600s"], stderr=subprocess.PIPE, text=True) as tracer:
        try:
            assert any("attached" in line for line in tracer.stderr)
            declare_shop_vm(cluster)
            assert_unsaved_guest_is_refused(cluster)
        finally:
            tracer.kill()

    UdpFlow.open(cluster, "shop")


@pytest.mark.parametrize("cluster", FAST_PATH_MODES[1:], indirect=True)
def test_pin_survives_a_power_loss_before_a_new_gateway_is_saved(cluster):
    assert_guests_use_their_gateways(cluster)
    path = get_guests_path(cluster)
    previous_records = path.read_text()
    declare_shop_vm(cluster, gateway="lab")
    declare_vm(cluster, "later", "10.0.0.7", "port7")
    wait_until(lambda: b"port7" in path.with_name("declaration").read_bytes())

    cluster.run_cli("dev", "power-off", "host-0")
    path.write_text(previous_records)
    boot_guests(cluster, {"lab": "vnet0", "shop": "vnet1"})
    cluster.run_cli("dev", "start", "host-0")

    assert_both_guests_are_refused(cluster)


def test_guests_that_swap_names_in_a_reboot_are_refused(cluster):
    assert_guests_use_their_gateways(cluster)

    cluster.run_cli("dev", "power-off", "host-0")
    boot_guests(cluster, {"lab": "vnet0", "shop": "vnet1"})
    cluster.run_cli("dev", "start", "host-0")
    assert_both_guests_are_refused(cluster)
    assert cluster.get_metric("host-0", "blocknat_agent_drops_total", reason="other_guest") > 0

    boot_guests(cluster, {"shop": "vnet0", "lab": "vnet1"})
    assert_guests_use_their_gateways(cluster)


def test_libvirt_guest_that_forges_its_predecessors_mac_address_is_refused(cluster):
    mac_addresses = {name: get_link(cluster, name, "eth0")["address"] for name in GUEST_NAMES}
    interface_addresses = {name: "fe" + address[2:] for name, address in mac_addresses.items()}
    boot_guests(cluster, {"shop": "vnet0", "lab": "vnet1"}, mac_addresses, interface_addresses)
    assert_guests_use_their_gateways(cluster)

    forged_addresses = dict(zip(GUEST_NAMES, reversed(mac_addresses.values())))
    boot_guests(cluster, {"lab": "vnet0", "shop": "vnet1"}, forged_addresses, interface_addresses)

    assert_both_guests_are_refused(cluster)


@pytest.mark.parametrize("first_frame", ["arp", "ipv4"])
def test_other_guest_on_the_same_device_is_refused_while_the_agent_is_dead(cluster, first_frame):
    flow = UdpFlow.open(cluster, "shop")
    original_address = get_link(cluster, "shop", "eth0")["address"]
    wait_for_guest(cluster, "lab")

    cluster.run_cli("dev", "kill", "host-0")
    run_ip_commands(cluster, "shop", "link set eth0 address 52:54:00:00:00:99",
                    *["neigh replace 169.254.1.1 lladdr 02:62:0a:00:00:05 dev eth0"] * (first_frame == "ipv4"))
    assert not flow.passes_request()
    assert not flow.passes_reply()
    assert not UdpFlow(cluster, cluster.create_socket("shop", socket.SOCK_DGRAM)).passes_request()

    cluster.run_cli("dev", "start", "host-0")
    wait_for_guest(cluster, "lab")
    assert not flow.passes_reply()
    assert not flow.passes_request()
    run_ip_commands(cluster, "shop", f"link set eth0 address {original_address}")
    wait_until(flow.passes_both)


def test_other_guest_on_the_same_device_ends_the_flows_of_the_first(cluster):
    flow = UdpFlow.open(cluster, "shop")
    run_ip_commands(cluster, "shop", "link set eth0 address 52:54:00:00:00:99 promisc on")
    assert not flow.passes_request()  # Only its ARP request is sent.
    wait_until(lambda: "belongs to another guest" in cluster.run_cli("diagnose", "vm", "shop", check=False).stdout)

    with cluster.create_socket("shop", socket.SOCK_DGRAM, socket.htons(ETH_P_IP), socket.AF_PACKET) as capture:
        flow.server.sendto(b"late reply", flow.public_endpoint)
        capture.settimeout(0.5)
        with pytest.raises(TimeoutError):
            capture.recv(100)
