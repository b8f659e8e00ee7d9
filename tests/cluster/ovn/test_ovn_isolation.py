"""No reply reaches another guest (P1), and flows survive, whatever happens to the connector or the databases."""

import select
import socket
import time
import uuid

import pytest

from attachments import receive_token
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from ovn_flows import captures_reply, create_flow, open_flow, wait_for_ping
from ovn_region import CONNECTOR, PUBLIC_ADDRESSES, Guest, Router

CONNECTORS = ("central", "chassis-host-0", "chassis-host-1")
ETH_P_ALL = 3
TRANSIT_MAC_ADDRESS = "02:63:00:00:00:01"


def test_tenants_with_the_same_addresses_get_their_own_replies(region):
    mac_address = region.allocate_mac_address()
    guests = {gateway: Guest(Router(region, gateway), "10.0.0.5", mac_address=mac_address)
              for gateway in PUBLIC_ADDRESSES}
    flow = open_flow(guests["shop"], "shop")
    open_flow(guests["lab"], "lab")
    twin = guests["lab"].create_socket()
    twin.bind(flow.client.getsockname())

    sender = wait_until(lambda: twin.sendto(b"twin", flow.server.getsockname()) and receive_token(
        flow.server, b"twin", 0.3))
    assert sender[0] == PUBLIC_ADDRESSES["lab"]
    assert not captures_reply(guests["lab"], flow)
    wait_until(lambda: captures_reply(guests["shop"], flow))


@pytest.mark.parametrize("fault, names", [("dead", CONNECTORS), ("paused", ("central",)), ("dead", ())],
                         ids=["dead", "stale", "running"])
def test_successor_with_the_same_name_and_addresses_gets_no_reply(region, fault, names):
    router = Router(region, "shop")
    guest = Guest(router, "10.0.0.5", name=f"web-{router.id}")
    flow = open_flow(guest)

    with region.interrupt_processes(fault, *names):
        wait_until(lambda: captures_reply(guest, flow))
        guest.delete()
        successor = Guest(router, guest.address, mac_address=guest.mac_address, name=guest.name)
        wait_for_ping(successor, "10.0.0.1")
        assert not captures_reply(successor, flow)
        if names:  # Neither through its predecessor's VM nor through OVN's SNAT.
            assert not create_flow(successor).passes_request()

    open_flow(successor)
    assert not captures_reply(successor, flow)


def test_port_that_takes_a_live_ports_address_gets_no_reply(region):
    router = Router(region, "shop")
    guest = Guest(router, "10.0.0.5")
    flow = open_flow(guest)

    with region.interrupt_processes("paused", *CONNECTORS):
        region.run_nbctl(f"lsp-set-addresses {guest.name} '{guest.mac_address} 10.0.0.9'")
        successor = Guest(router, "10.0.0.5")
        wait_for_ping(successor, "10.0.0.1")
        assert not captures_reply(successor, flow)
        assert not create_flow(successor).passes_request()

    open_flow(successor)
    assert not captures_reply(successor, flow)


def test_vm_on_a_replacement_network_gets_no_reply(region):
    router = Router(region, "shop")
    flow = open_flow(Guest(router, "10.0.0.5"))

    with region.interrupt_processes("paused", "central"):
        region.run_nbctl(f"lrp-del lrp-{router.get_switch()}\nlsp-del peer-{router.get_switch()}")
        router.add_subnet(7, "10.0.0.1/24")
        successor = Guest(router, "10.0.0.5", "host-1", subnet_index=7)
        wait_for_ping(successor, "10.0.0.1")
        region.wait_for_chassis()
        assert not captures_reply(successor, flow)

    open_flow(successor)


def attach_instance(guest):
    """Returns the new `guest_id`."""
    instance_id = uuid.uuid4()
    guest.region.run_nbctl(
        f"""set Logical_Switch_Port {guest.name} 'external_ids:"neutron:device_id"="{instance_id}"'""")
    return f"{guest.name}.{instance_id}"


@mark_known_bug("N470", "without both processes, another instance that gets a port also gets its replies")
def test_port_on_another_instance_gets_no_reply_without_the_connector(region):
    guest = Guest(Router(region, "shop"), "10.0.0.5")
    flow = open_flow(guest)

    with region.interrupt_processes("paused", *CONNECTORS):
        guest.unplug_interface("host-0")
        attach_instance(guest)
        guest.plug_interface("host-0")
        guest.select_host("host-0")
        wait_for_ping(guest, "10.0.0.1")
        assert_fixed(not any(captures_reply(guest, flow) for _ in range(10)), "the new instance received a reply")


def add_security_group(*guests):
    """Like Neutron's default, it is stateful and allows only egress."""
    group = f"pg_{uuid.uuid4().hex}"
    guests[0].region.run_nbctl(f"""pg-add {group} {" ".join(guest.name for guest in guests)}
        acl-add {group} from-lport 1001 'inport == @{group} && ip' drop
        acl-add {group} to-lport 1001 'outport == @{group} && ip' drop
        acl-add {group} from-lport 1002 'inport == @{group} && ip4' allow-related""")
    guests[0].region.wait_for_chassis()


@pytest.mark.parametrize("host", ["host-0", "host-1"])
def test_security_group_drops_the_previous_instances_replies_without_the_connector(region, host):
    router = Router(region, "shop")
    guest, peer = Guest(router, "10.0.0.5"), Guest(router, "10.0.1.5")
    add_security_group(guest)
    flow = open_flow(guest)

    with region.interrupt_processes("paused", *CONNECTORS):
        guest.unplug_interface("host-0")
        wait_until(lambda: region.run_nbctl(f"lsp-get-up {guest.name}") == "down")
        attach_instance(guest)
        guest.bind_port(host)
        guest.plug_interface(host)
        guest.host = host  # The previous interface is gone.
        guest.select_host(host)
        wait_for_ping(guest, peer.address)  # With the kernel's datapath, a ping of the router fails here.
        region.wait_for_chassis()
        assert not any(captures_reply(guest, flow) for _ in range(3))


@pytest.mark.parametrize("is_new_port, has_security_group", [(False, False), (False, True), (True, False)],
                         ids=["known-port", "security-group", "new-port"])
def test_new_address_pair_cannot_use_a_neighbors_nat_without_the_connector(region, is_new_port, has_security_group):
    router = Router(region, "shop")
    neighbor, guest, peer = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6"), Guest(router, "10.0.1.5")
    if has_security_group:
        add_security_group(neighbor, guest)
    flow = open_flow(neighbor)

    with region.interrupt_processes("paused", "central"):
        if is_new_port:
            guest = Guest(router, "10.0.0.7")
        region.run_nbctl(
            f"lsp-set-port-security {guest.name} '{guest.mac_address} {guest.address} {neighbor.address}'")
        guest.namespace.run_script(f"ip address add {neighbor.address}/32 dev eth0")
        region.wait_for_chassis()
        spoofed, receiver = create_flow(guest), peer.create_socket()
        spoofed.client.bind((neighbor.address, 0))
        receiver.bind((peer.address, 9))

        wait_until(lambda: spoofed.client.sendto(b"east", (peer.address, 9)) and receive_token(receiver, b"east", 0.3))
        assert not any(spoofed.passes_request() for _ in range(3))
        wait_until(flow.passes_both)


def create_unconfined_neighbor(owner, router):
    """Returns a guest without port security that has the address of `owner` too."""
    neighbor = Guest(router, "10.0.0.6")
    router.region.run_nbctl(f"lsp-set-port-security {neighbor.name}")
    wait_for_ping(neighbor, owner.address)
    neighbor.namespace.run_script(f"ip address add {owner.address}/32 dev eth0")
    router.region.wait_for_chassis()
    return neighbor


def reaches_nat_port(sender, owner, destination, source_port=0):
    """Returns whether a datagram of `sender`, from the address of `owner`, arrives at any agent's device."""
    client, token = sender.create_socket(), uuid.uuid4().bytes
    client.bind((owner.address, source_port))
    with client, sender.region.namespaces[sender.host].call(
            lambda: socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))) as capture:
        for _ in range(3):
            client.sendto(token, (destination, 9))
        deadline = time.monotonic() + 0.5
        while select.select([capture], [], [], max(deadline - time.monotonic(), 0))[0]:
            frame = capture.recv(2000)
            if token in frame and frame[6:12].hex(":") == TRANSIT_MAC_ADDRESS:
                return True
    return False


@pytest.mark.parametrize("has_uplink", [True, False], ids=["uplink", "no-uplink"])
def test_only_a_guests_own_port_reaches_its_nat_port(region, has_uplink):
    router = Router(region, "shop", has_uplink)
    owner = Guest(router, "10.0.0.5")
    neighbor = create_unconfined_neighbor(owner, router)
    open_flow(neighbor)
    wait_until(lambda: reaches_nat_port(owner, owner, "198.51.100.1"))
    passed_cases = []

    def try_case(name, destination="198.51.100.1"):
        region.wait_for_chassis()
        if reaches_nat_port(neighbor, owner, destination):
            passed_cases.append(name)

    for mac_address in "01:00:5e:01:02:03", "33:33:00:00:00:01", "ff:ff:ff:ff:ff:ff", "02:00:00:00:00:99":
        neighbor.namespace.run_script(f"ip neighbor replace 10.0.0.1 lladdr {mac_address} dev eth0")
        try_case(mac_address)
    neighbor.namespace.run_script("ip neighbor delete 10.0.0.1 dev eth0")
    wait_for_ping(neighbor, "10.0.0.1")

    # The connector reads this route, but the router ignores it, because no port leads to its next hop.
    region.run_nbctl(f"lr-route-add {router.name} 192.0.2.0/24 172.16.0.1")
    open_flow(Guest(router, "10.0.0.8"))  # The connector has then read the route.
    try_case("ignored route", "192.0.2.1")
    region.run_nbctl(f"lr-route-del {router.name} 192.0.2.0/24")

    if has_uplink:
        region.run_nbctl(f"""lb-add lb-{router.id} {router.snat_address}:9 198.51.100.1:9 udp
            lr-lb-add {router.name} lb-{router.id}""")
        try_case("load balancer", router.snat_address)
    region.run_nbctl(f"lr-nat-add {router.name} dnat {region.allocate_provider_address()} {owner.address}")
    open_flow(Guest(router, "10.0.0.7"))  # The connector has then read the floating IP.
    try_case("floating IP")
    try_case("floating IP, to the transit network", "169.254.64.3")

    assert passed_cases == []


def test_ovns_own_exceptions_for_dns_and_monitors_do_not_reach_a_nat_port(region):
    router = Router(region, "shop")
    owner = Guest(router, "10.0.0.5")
    region.run_nbctl(f"--id=@dns create DNS records:web=10.0.0.5\nadd Logical_Switch {owner.switch} dns_records @dns")
    wait_until(lambda: reaches_nat_port(owner, owner, "198.51.100.1", 53))

    with region.interrupt_processes("paused", "central"):
        neighbor = create_unconfined_neighbor(owner, router)
        assert not reaches_nat_port(neighbor, owner, "198.51.100.1", 53)
        monitor_mac_address = region.run_nbctl("get NB_Global . options:svc_monitor_mac")
        router_mac_address = region.run_nbctl(f"get Logical_Router_Port lrp-{owner.switch} mac")
        neighbor.namespace.run_script(f"""ip link set eth0 address {monitor_mac_address}
            ip neighbor replace 10.0.0.1 lladdr {router_mac_address} dev eth0""")
        assert not reaches_nat_port(neighbor, owner, "198.51.100.1")


def passes_as_tracked_reply(region, *paused_names):
    """Returns whether a neighbor reaches a guest's NAT port with a packet that its own conntrack zone expects."""
    router = Router(region, "shop")
    owner, peer = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.7")
    add_security_group(peer)
    wait_until(lambda: reaches_nat_port(owner, owner, "198.51.100.1", 40000))
    with region.interrupt_processes("paused", *paused_names):
        neighbor = create_unconfined_neighbor(owner, router)
        if not paused_names:
            open_flow(Guest(router, "10.0.0.8"))  # The connector has then read the neighbor.
        region.wait_for_chassis()
        neighbor.namespace.run_script(f"ip address delete {owner.address}/32 dev eth0")
        sender, receiver = neighbor.create_socket(), owner.create_socket()
        sender.setsockopt(socket.SOL_IP, socket.IP_TRANSPARENT, 1)
        sender.bind(("198.51.100.1", 9))
        with receiver:
            receiver.bind((owner.address, 40000))
            wait_until(lambda: sender.sendto(b"first", (owner.address, 40000)) and receive_token(
                receiver, b"first", 0.3))
        neighbor.namespace.run_script(f"ip address add {owner.address}/32 dev eth0")
        return any(reaches_nat_port(neighbor, owner, "198.51.100.1", 40000) for _ in range(6))


def test_tracked_reply_of_a_neighbor_does_not_reach_a_nat_port(region):
    assert not passes_as_tracked_reply(region)


@mark_known_bug("N650", "until the central process has seen a neighbor's port, its tracked replies take a VM's NAT")
def test_tracked_reply_of_a_neighbor_does_not_reach_a_nat_port_without_the_connector(region):
    assert_fixed(not passes_as_tracked_reply(region, "central"), "the neighbor's packet reached the NAT port")


def test_new_route_through_a_neighbor_gets_no_reply_without_the_connector(region):
    router = Router(region, "shop")
    guest, neighbor = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6")
    flow = open_flow(guest)
    open_flow(neighbor)

    with region.interrupt_processes("paused", "central"):
        region.run_nbctl(f"""lsp-set-port-security {neighbor.name}
            lr-route-add {router.name} {guest.address}/32 {neighbor.address}""")
        region.wait_for_chassis()
        wait_until(lambda: not captures_reply(guest, flow))
        assert not any(captures_reply(neighbor, flow) for _ in range(3))
        region.run_nbctl(f"lr-route-del {router.name} {guest.address}/32")
        wait_until(lambda: captures_reply(guest, flow))


def test_route_through_a_neighbor_gets_no_reply(region):
    router = Router(region, "shop")
    guest, neighbor = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6")
    flow = open_flow(guest)
    region.run_nbctl(f"lsp-set-port-security {neighbor.name}")

    region.run_nbctl(f"lr-route-add {router.name} {guest.address}/32 {neighbor.address}")

    wait_until(lambda: guest.vm_name not in region.list_vms())
    region.wait_for_chassis()
    assert not captures_reply(neighbor, flow)


def test_port_on_another_instance_gets_no_reply(region):
    router = Router(region)
    guest = Guest(router, "10.0.0.5")
    attach_instance(guest)
    region.run_connector("set-gateway", router.id, "shop")
    flow = open_flow(guest)

    guest_id = attach_instance(guest)
    guest.plug_interface("host-1")
    guest.select_host("host-1")
    guest.bind_port("host-1")

    open_flow(guest)
    assert not captures_reply(guest, flow)
    assert region.list_vms()[guest.vm_name]["guest_id"] == guest_id


@pytest.mark.parametrize("port_security", ["", "'{mac} 10.0.0.6 10.0.0.5'", "'{mac} 10.0.0.6 0.0.0.0/0'"],
                         ids=["none", "pair", "any"])
def test_port_that_may_use_a_neighbors_address_cannot_use_its_nat(region, port_security):
    router = Router(region, "shop")
    neighbor, guest, peer = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6"), Guest(router, "10.0.1.5")
    region.run_nbctl(f"lsp-set-port-security {guest.name} {port_security.format(mac=guest.mac_address)}")
    wait_until(lambda: f"blocknat_guard_{region.run_nbctl(f'get Logical_Router {router.name} _uuid')}".replace("-", "")
               in region.run_nbctl("list Port_Group"))
    open_flow(neighbor)
    open_flow(guest)
    region.wait_for_chassis()
    guest.namespace.run_script(f"ip address add {neighbor.address}/32 dev eth0")
    spoofed, receiver = create_flow(guest), peer.create_socket()
    spoofed.client.bind((neighbor.address, 0))
    receiver.bind((peer.address, 9))

    wait_until(lambda: spoofed.client.sendto(b"east", (peer.address, 9)) and receive_token(receiver, b"east", 0.3))
    assert not spoofed.passes_request()


def test_suspension_outlasts_a_detached_subnet_but_not_its_port(region):
    router = Router(region, "shop")
    guest, neighbor = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6")
    open_flow(guest)
    open_flow(neighbor)
    region.cluster.run_cli("vm", "suspend", guest.vm_name, "--wait")

    region.run_nbctl(f"lrp-del lrp-{router.get_switch()}\nlsp-del peer-{router.get_switch()}")

    wait_until(lambda: neighbor.vm_name not in region.list_vms())
    assert region.list_vms()[guest.vm_name]["status"]["suspended"]
    with region.interrupt_processes("dead", "central"):
        guest.delete()
    wait_until(lambda: guest.vm_name not in region.list_vms())


def test_new_interface_of_a_port_ends_its_flows(region):
    guest = Guest(Router(region, "shop"), "10.0.0.5")
    flow = open_flow(guest)

    with region.interrupt_processes("dead", "chassis-host-0"):
        guest.unplug_interface("host-0")
        guest.plug_interface("host-0")
        guest.select_host("host-0")
        created_count = region.read_log("chassis-host-0").count(guest.name)

    wait_until(lambda: region.read_log("chassis-host-0").count(guest.name) > created_count)
    open_flow(guest)
    assert not captures_reply(guest, flow)


def test_flows_survive_restarts_and_changes_during_an_outage_are_applied(region):
    router = Router(region, "shop")
    guest, deleted = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6")
    flow = open_flow(guest)
    open_flow(deleted)
    uid = region.list_vms()[guest.vm_name]["uid"]

    with region.interrupt_processes("dead", *CONNECTORS):
        wait_until(lambda: captures_reply(guest, flow))
    with region.interrupt_processes("paused", *CONNECTORS):
        with region.interrupt_processes("dead", "nb", "sb"):
            wait_until(lambda: captures_reply(guest, flow))
        region.wait_for_database("nb")
    open_flow(Guest(router, "10.0.0.7"))
    # The central process misses a deletion while it is disconnected.
    with region.interrupt_processes("paused", "central"):
        with region.interrupt_processes("dead", "nb"):
            pass
        region.wait_for_database("nb")
        deleted.delete()

    wait_until(lambda: deleted.vm_name not in region.list_vms(), 60)
    wait_until(lambda: captures_reply(guest, flow))
    assert region.list_vms()[guest.vm_name]["uid"] == uid


def test_processes_that_start_before_the_databases_wait_for_them(region):
    def count_failures():
        return [region.read_log(name).count("cannot read the database") for name in CONNECTORS]

    with region.interrupt_processes("dead", "nb", "sb"):
        with region.interrupt_processes("dead", *CONNECTORS):
            previous_counts = count_failures()
        wait_until(lambda: all(count > previous for count, previous in zip(count_failures(), previous_counts)))
    region.wait_for_database("nb")

    open_flow(Guest(Router(region, "shop"), "10.0.0.5", "host-1"))


def test_standby_takes_over_and_keeps_the_operators_suspension(region):
    router = Router(region, "shop")
    guest = Guest(router, "10.0.0.5")
    open_flow(guest)
    region.cluster.run_cli("vm", "suspend", guest.vm_name, "--wait")
    region.start_process("standby", None, CONNECTOR, "central")

    with region.interrupt_processes("dead", "central"):
        open_flow(Guest(router, "10.0.0.6"))
        region.kill_process("standby")

    assert region.list_vms()[guest.vm_name]["status"]["suspended"]
    assert not create_flow(guest).passes_request()


def test_kernel_forwards_for_a_dead_agent(region):
    guest = Guest(Router(region, "shop"), "10.0.0.5")
    flow = open_flow(guest)
    wait_until(lambda: all(flow.passes_both() for _ in range(20)))

    region.cluster.run_cli("dev", "kill", "host-0")
    try:
        wait_until(flow.passes_both)
    finally:
        region.cluster.run_cli("dev", "start", "host-0")


def get_move_phases(guest):
    return [move["phase"] for move in guest.region.list_vms()[guest.vm_name]["status"].get("moves", [])]


def test_silent_guest_keeps_its_flows_through_live_migrations(region):
    guest = Guest(Router(region, "shop"), "10.0.0.5")
    flow = open_flow(guest)

    guest.prepare_migration("host-1")
    wait_until(lambda: get_move_phases(guest) == ["announced"])
    wait_until(lambda: captures_reply(guest, flow))
    guest.unplug_interface("host-1")
    guest.bind_port("host-0")
    wait_until(lambda: not get_move_phases(guest))

    guest.prepare_migration("host-1")
    wait_until(lambda: get_move_phases(guest) == ["announced"])
    guest.select_host("host-1")
    # Neutron changes the port's binding only afterwards.
    wait_until(lambda: guest.send_rarp() or get_move_phases(guest) == ["switched"])
    wait_until(flow.passes_reply)
    guest.unplug_interface("host-0")
    guest.bind_port("host-1")
    wait_until(lambda: region.list_vms()[guest.vm_name]["host"] == "host-1" and not get_move_phases(guest))
    wait_until(flow.passes_reply)

    # An orchestrator without multi-chassis bindings gives no notice.
    guest.plug_interface("host-0")
    guest.select_host("host-0")
    guest.bind_port("host-0")
    wait_until(lambda: region.list_vms()[guest.vm_name]["host"] == "host-0" and not get_move_phases(guest))
    guest.unplug_interface("host-1")
    wait_until(flow.passes_reply)
