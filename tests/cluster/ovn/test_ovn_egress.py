"""The VMs behind a logical router get egress through blocknat, and keep OVN's other features."""

import socket
import subprocess

from dev_cluster import wait_until
from ovn_flows import create_flow, open_flow, wait_for_ping
from ovn_region import HOSTS, PROVIDER_PREFIX, PUBLIC_ADDRESSES, Guest, Router
from repository import REPOSITORY_DIRECTORY
from tcp_pairs import TcpServer, assert_bulk_transfer_is_intact, assert_connected


def open_tcp_pair(guest):
    server = TcpServer(guest.region.cluster)
    with server.listener:
        client = guest.create_socket(socket.SOCK_STREAM)
        client.settimeout(20)
        client.connect(server.listener.getsockname())
        return client, guest.region.enter_context(server.listener.accept()[0])


def list_devices(region, host):
    return region.run_script(host, "ip -brief link; ovs-vsctl list-ports br-int").count("bno")


def test_setting_moves_egress_to_the_gateway_and_back(region):
    router = Router(region)
    guests = [Guest(router, "10.0.0.5", "host-0"), Guest(router, "10.0.1.5", "host-1")]
    device_counts = [list_devices(region, host) for host in HOSTS]
    original_rows = region.run_nbctl(f"list Logical_Router {router.name}\nlist Port_Group\nls-list")
    open_flow(guests[1], source_address=router.snat_address)

    region.run_connector("set-gateway", router.id, "shop")

    for guest in guests:
        open_flow(guest)
        vm = region.list_vms()[guest.vm_name]
        assert (vm["guest_id"], vm["host"], vm["address"]) == (guest.name, guest.host, guest.address)
    assert f"router='{router.name}' gateway='shop' ports=2" in region.run_connector("list").stdout
    pair = open_tcp_pair(guests[1])
    assert pair[1].getpeername()[0] == PUBLIC_ADDRESSES["shop"]
    assert_bulk_transfer_is_intact(pair)
    assert guests[1].run_program("ping", "-c1", "-W10", "-s3000", "198.51.100.1").returncode == 0

    region.run_connector("set-gateway", router.name, "lab")
    open_flow(guests[0], "lab")

    with region.interrupt_processes("dead", "central"):
        region.run_connector("unset-gateway", router.id)
        for guest in guests:
            open_flow(guest, source_address=router.snat_address)
    wait_until(lambda: not {guest.vm_name for guest in guests} & region.list_vms().keys())
    wait_until(lambda: [list_devices(region, host) for host in HOSTS] == device_counts)
    assert region.run_nbctl(f"list Logical_Router {router.name}\nlist Port_Group\nls-list") == original_rows


def test_new_subnet_and_second_address_get_egress_without_an_uplink(region):
    router = Router(region, "shop", has_uplink=False)
    first_guest = Guest(router, "10.0.0.5", name="web/1")
    open_flow(first_guest)
    router.add_subnet(2)
    guest = Guest(router, "10.0.2.5", "host-1")
    addresses = f"'{guest.mac_address} 10.0.2.5 10.0.2.6'"
    region.run_nbctl(f"lsp-set-addresses {guest.name} {addresses}\nlsp-set-port-security {guest.name} {addresses}")
    guest.namespace.run_script("ip address add 10.0.2.6/24 dev eth0")

    flow = create_flow(guest)
    flow.client.bind(("10.0.2.6", 0))
    wait_until(flow.passes_both, 60)
    assert flow.public_endpoint[0] == PUBLIC_ADDRESSES["shop"]
    wait_for_ping(guest, first_guest.address)

    guest.delete()
    wait_until(lambda: guest.vm_name not in region.list_vms())
    region.run_nbctl(f"lr-del {router.name}")
    wait_until(lambda: not any(vm["guest_id"] in region.run_nbctl("get Logical_Switch_Port web/1 _uuid")
                               for vm in region.list_vms().values()))
    wait_until(lambda: router.id not in region.run_connector("list").stdout)


def test_security_group_and_port_security_apply(region):
    router = Router(region, "shop")
    guest, neighbor = Guest(router, "10.0.0.5"), Guest(router, "10.0.0.6")
    group = f"pg_{router.id.replace('-', '_')}"
    region.run_nbctl(f"""pg-add {group} {guest.name}
        acl-add {group} from-lport 1001 'inport == @{group} && ip' drop
        acl-add {group} to-lport 1001 'outport == @{group} && ip' drop
        acl-add {group} from-lport 1002 'inport == @{group} && ip4' allow-related""")
    region.wait_for_chassis()
    allowed, denied_request, denied_reply = (open_flow(guest) for _ in range(3))
    assert_connected(open_tcp_pair(guest))
    neighbor_flow = open_flow(neighbor)

    region.run_nbctl(f"""
        acl-add {group} from-lport 1003 'inport == @{group} && udp.dst == {denied_request.server_port}' drop
        acl-add {group} from-lport 1004 'inport == @{group} && udp.dst == {denied_reply.server_port}' allow-stateless
        acl-add {group} to-lport 1004 'outport == @{group} && udp.src == {denied_reply.server_port}' allow-stateless
        acl-add {group} to-lport 1005 'outport == @{group} && udp.src == {denied_reply.server_port}' drop""")

    wait_until(lambda: not denied_request.passes_request() and not denied_reply.passes_reply()
               and denied_reply.passes_request() and allowed.passes_both())
    guest.namespace.run_script(f"ip address add {neighbor.address}/32 dev eth0")
    spoofed = create_flow(guest)
    spoofed.client.bind((neighbor.address, 0))
    assert not spoofed.passes_request()
    wait_until(neighbor_flow.passes_both)


def test_east_west_dhcp_and_metadata_stay_inside_ovn(region):
    router = Router(region, "shop")
    guest, peer = Guest(router, "10.0.0.5"), Guest(router, "10.0.1.5", "host-1")
    # As Neutron's metadata agent is, the mock server is on a localport of the tenant's switch.
    metadata = Guest(router, "10.0.0.2", port_type="localport")
    region.run_nbctl(f"""--id=@dhcp create DHCP_Options cidr=10.0.0.0/24 options:server_id=10.0.0.1 \
          options:server_mac='"fa:16:3e:ff:00:01"' options:lease_time=3600 options:router=10.0.0.1
        set Logical_Switch_Port {guest.name} dhcpv4_options=@dhcp""")
    open_flow(guest)

    for server in peer, metadata:
        wait_for_ping(guest, server.address)
        listener = server.create_socket(socket.SOCK_STREAM)
        listener.bind((server.address, 80))
        listener.listen()
        guest.create_socket(socket.SOCK_STREAM).connect((server.address, 80))
        with listener.accept()[0] as connection:
            assert connection.getpeername()[0] == guest.address
    client = guest.run_program("busybox", "udhcpc", "-fnq", "-t20", "-T1", "-ieth0", "-s/bin/true")
    assert "lease of 10.0.0.5 obtained" in client.stderr
    assert metadata.vm_name not in region.list_vms()
    assert [flow["protocol"] for flow in region.cluster.get_json("flows", "--vm", guest.vm_name)["flows"]
            if flow["protocol"] != "udp"] == []


def connect_from_internet(guest, public_endpoint, port):
    listener = guest.create_socket(socket.SOCK_STREAM)
    listener.bind((guest.address, port))
    listener.listen()

    def try_connection():
        with guest.region.cluster.create_socket("internet") as client:
            client.settimeout(1)
            return client.connect_ex(public_endpoint) == 0

    wait_until(try_connection, 60)


def test_floating_ip_load_balancer_and_shared_address_keep_ovns_translation(region):
    router = Router(region, "shop")
    guest, backend = Guest(router, "10.0.0.5", "host-1"), Guest(router, "10.0.0.6", "host-1")
    floating_address, virtual_address = region.allocate_provider_address(), region.allocate_provider_address()
    open_flow(guest)

    region.run_nbctl(f"""lr-nat-add {router.name} dnat_and_snat {floating_address} {guest.address}
        lb-add {router.id} {virtual_address}:80 {backend.address}:8080 tcp
        lr-lb-add {router.name} {router.id}
        lsp-set-port-security {backend.name} '{backend.mac_address} {backend.address} 10.0.0.100'""")

    open_flow(guest, source_address=floating_address)
    connect_from_internet(guest, (floating_address, 22), 22)
    connect_from_internet(backend, (virtual_address, 80), 8080)
    open_flow(backend)
    wait_for_ping(backend, f"{PROVIDER_PREFIX}1")
    backend.namespace.run_script("ip address add 10.0.0.100/32 dev eth0")
    shared = create_flow(backend)
    shared.client.bind(("10.0.0.100", 0))
    wait_until(shared.passes_request)
    assert shared.public_endpoint[0] == router.snat_address

    region.run_nbctl(f"lr-nat-del {router.name} dnat_and_snat {floating_address}")
    open_flow(guest)


def test_rows_survive_neutron_and_are_repaired(region):
    router = Router(region, "shop")
    guest = Guest(router, "10.0.0.5")
    flow = open_flow(guest)

    region.run_nbctl(f"""set Logical_Router {router.name} 'external_ids={{"neutron:revision_number"="2"}}'
        clear Logical_Router {router.name} policies
        lrp-del blocknat-{region.run_nbctl(f'get Logical_Router {router.name} _uuid')}""")

    wait_until(lambda: "reroute" in region.run_nbctl(f"lr-policy-list {router.name}"))
    region.wait_for_chassis()
    wait_until(flow.passes_reply)


def test_bad_settings_are_rejected_with_their_cause(region):
    router = Router(region)
    region.run_nbctl(f"lr-add pinned-{router.id}\nset Logical_Router pinned-{router.id} options:chassis=chassis-host-0")
    switches = region.run_nbctl("ls-list")

    for arguments, cause in [(["missing", "shop"], "no logical router has the name"),
                             ([router.id, "a b"], "is not the name of a gateway"),
                             ([f"pinned-{router.id}", "shop"], "needs a distributed one"),
                             ([router.id, "shop", f"--northbound=unix:{region.directory}/none"], "No such file")]:
        result = region.run_connector("set-gateway", *arguments, check=False)
        assert result.returncode == 1 and cause in result.stderr
    assert region.run_nbctl("ls-list") == switches

    guest = Guest(router, "10.0.0.5")
    region.run_connector("set-gateway", router.id, "later")
    wait_until(lambda: "the gateway 'later' does not exist" in region.read_log("central"))
    open_flow(Guest(Router(region, "shop"), "10.0.0.5"))
    assert not create_flow(guest).passes_request()
    region.cluster.apply_manifest(gateways=[{"name": "later", "addresses": ["203.0.113.3"]}])
    open_flow(guest, source_address="203.0.113.3")


def test_agents_leave_the_geneve_port_to_the_installed_ovn_controller(region):
    for host in HOSTS:
        ports = {line.split()[3].rpartition(":")[2] for line in region.run_script(host, "ss -Hlnup").splitlines()
                 if "blocknat-agent" in line}
        assert "16081" in ports and "6081" not in ports


def test_demo_passes(region):
    """`region` only skips this without root."""
    result = subprocess.run([REPOSITORY_DIRECTORY / "scripts/demo-ovn", "--no-build"], capture_output=True, text=True)
    assert result.returncode == 0 and "== Passed" in result.stdout, result.stdout + result.stderr
