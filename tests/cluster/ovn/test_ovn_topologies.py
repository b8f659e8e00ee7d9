"""Unusual networks and databases."""

import ipaddress
import random
import re
import subprocess
import uuid

from blocknat_connector.ovn.addresses import parse_addresses, parse_networks, subtract_networks
from blocknat_connector.ovn.northbound import COLUMNS, Northbound
from blocknat_connector.ovn.topology import MAX_PORT_COUNT, GuestPort, Topology
from blocknat_connector.ovn.transit import Transit
from dev_cluster import wait_until
from ovn_flows import create_flow, open_flow, wait_for_ping
from ovn_region import CONNECTOR, Guest, Router


def test_ports_with_one_address_get_no_egress(region):
    router = Router(region, "shop")
    guest = Guest(router, "10.0.0.5")
    open_flow(guest)

    region.run_nbctl(f"""lsp-add {guest.switch} twin-{router.id}
        set Logical_Switch_Port twin-{router.id} 'addresses="{region.allocate_mac_address()} 10.0.0.5"'""")

    wait_until(lambda: guest.vm_name not in region.list_vms())
    assert "another port also has 10.0.0.5" in region.run_connector("list").stdout
    region.wait_for_chassis()
    assert not create_flow(guest).passes_request()
    region.run_nbctl(f"lsp-del twin-{router.id}")
    open_flow(guest)


def test_subnet_on_two_routers_passes_to_the_second(region):
    first, second = Router(region, "shop"), Router(region, "lab")
    guest = Guest(first, "10.0.0.5")
    flow = open_flow(guest)

    region.run_nbctl(f"lrp-del lrp-{second.get_switch()}\nls-del {second.get_switch()}")
    region.run_nbctl(second.format_link(guest.switch, "10.0.0.254/24"))

    wait_until(lambda: f"'{guest.name}' keeps OVN's SNAT: another router" in region.read_log("central"))
    wait_until(flow.passes_both)
    region.run_connector("unset-gateway", first.id)
    guest.namespace.run_script("ip route replace default via 10.0.0.254")
    open_flow(guest, "lab")


def test_tenants_firewall_and_operators_policy_are_not_bypassed(region):
    router = Router(region, "shop", has_uplink=False)
    guest, firewall = Guest(router, "10.0.0.5"), Guest(router, "10.0.1.5")
    flow = open_flow(guest)
    wait_for_ping(guest, firewall.address)

    region.run_nbctl(f"lr-policy-add {router.name} 100 'udp.dst == {flow.server_port}' drop")
    wait_until(lambda: not flow.passes_request())
    open_flow(guest)
    region.run_nbctl(f"--ecmp lr-route-add {router.name} 0.0.0.0/0 {firewall.address}")

    wait_until(lambda: "169.254." not in region.run_nbctl(f"lr-route-list {router.name}"))
    region.wait_for_chassis()
    wait_until(lambda: not create_flow(guest).passes_request())
    wait_for_ping(guest, firewall.address)


def test_subport_of_a_trunk_gets_its_own_vm_and_device(region):
    router = Router(region, "shop")
    parent, name = Guest(router, "10.0.0.5", "host-1"), str(uuid.uuid4())

    region.run_nbctl(f"""lsp-add {router.get_switch(1)} {name} {parent.name} 7
        lsp-set-addresses {name} '{region.allocate_mac_address()} 10.0.1.5'""")

    wait_until(lambda: region.list_vms().get(f"ovn-{name}", {}).get("host") == "host-1")
    wait_until(lambda: f"vm=ovn-{name} attached" in (region.cluster.log_directory / "host-1.log").read_text())
    open_flow(parent)


def test_only_its_own_vms_are_deleted(region):
    foreign_vms = [{"name": name, "gateway": "shop", "host": "host-0", "address": "10.0.0.5", "guest_id": name,
                    "interface": interface} for name, interface in
                   [("ovn-manual", "the-operators-device"), ("ovn-b-web", "ovn-b-logical-port"),
                    ("ovn-orphan", "ovn-logical-port")]]
    with region.interrupt_processes("dead", "central"):
        region.cluster.apply_manifest(vms=foreign_vms)

    wait_until(lambda: "ovn-orphan" not in region.list_vms())
    assert {"ovn-manual", "ovn-b-web"} <= region.list_vms().keys()


def test_connector_uses_tls_and_skips_a_dead_remote(region, tmp_path):
    key, certificate = tmp_path / "key.pem", tmp_path / "certificate.pem"
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=ovn", "-keyout", key,
                    "-out", certificate], check=True, capture_output=True)
    options = [f"--private-key={key}", f"--certificate={certificate}", f"--ca-cert={certificate}"]
    region.run_program(None, "ovsdb-tool", "create", tmp_path / "nb.db", "/usr/share/ovn/ovn-nb.ovsschema")
    region.start_process("tls", "host-0", "ovsdb-server", "--remote=pssl:6641:127.0.0.1", *options, tmp_path / "nb.db")
    region.cluster.wait_for_listener("host-0", 6641)
    region.run_program("host-0", "ovn-nbctl", "--db=ssl:127.0.0.1:6641", *options, "lr-add", "edge")
    remotes = "--northbound=ssl:127.0.0.1:6640,ssl:127.0.0.1:6641"

    region.run_program("host-0", CONNECTOR, "set-gateway", "edge", "shop", remotes, *options)

    assert "router='edge' gateway='shop'" in region.run_program("host-0", CONNECTOR, "list", remotes, *options).stdout
    assert "needs a private key" in region.run_program("host-0", CONNECTOR, "list", remotes, check=False).stderr


def test_ports_past_the_limit_get_no_next_hop():
    ports = [GuestPort(uuid.UUID(int=index), "", "", (), ()) for index in range(MAX_PORT_COUNT + 2)]
    topology = Topology(guest_ports=ports)

    next_hops = Transit(Northbound({table: {} for table in COLUMNS}), uuid.uuid4()).assign_next_hops(topology)

    assert len(set(next_hops.values())) == len(topology.guest_ports) == MAX_PORT_COUNT
    assert (next_hops[ports[0]], next_hops[ports[-3]]) == ("169.254.64.3", "169.254.127.254")
    assert topology.warnings == ["2 ports have no egress: a router serves at most 16380"]


def test_no_text_of_a_column_reaches_a_match_expression():
    generator = random.Random(1)
    tokens = ["10.0.0.5", "1", "256", ".", "/", "/24", " ", ",", "||", '"', "$a", "fa:16:3e:00:00:01", "::1", "\n", "٣"]
    results = set()
    for _ in range(20000):
        text = "".join(generator.choices(tokens, k=generator.randrange(7)))
        results |= {*map(str, parse_networks([text])), *(address for _, address in parse_addresses(text))}

    assert {"10.0.0.5", "10.0.0.0/24"} <= results
    assert all(re.fullmatch(r"[0-9]+(\.[0-9]+){3}(/[0-9]+)?", result) for result in results)


def test_central_follows_the_leader_of_a_clustered_database(region):
    members = [region.directory / f"member{index}" for index in range(3)]
    remotes = ",".join(f"unix:{member}.sock" for member in members)
    for member in members:
        address, first_address = f"unix:{member}.raft", f"unix:{members[0]}.raft"
        arguments = (["create-cluster", f"{member}.db", "/usr/share/ovn/ovn-nb.ovsschema", address]
                     if member == members[0] else
                     ["join-cluster", f"{member}.db", "OVN_Northbound", address, first_address])
        region.run_program(None, "ovsdb-tool", *arguments)
        region.start_process(member.name, None, "ovsdb-server", f"--remote=punix:{member}.sock", f"{member}.db")
        region.run_program(None, "ovsdb-client", "wait", f"unix:{member}.sock", "OVN_Northbound", "connected")
    region.start_process("clustered", None, CONNECTOR, "central", f"--northbound={remotes}", "--vm-prefix=other-")

    def connect_router(name):
        def run_until_accepted(*command):
            return wait_until(lambda: (result := region.run_program(None, *command, check=False)).returncode == 0
                              and result, 60).stdout

        run_until_accepted("ovn-nbctl", f"--db={remotes}", "--may-exist", "lr-add", name)
        run_until_accepted(CONNECTOR, "set-gateway", name, "shop", f"--northbound={remotes}")
        wait_until(lambda: "drop" in run_until_accepted("ovn-nbctl", f"--db={remotes}", "lr-policy-list", name), 60)

    connect_router("before")
    region.kill_process(members[0].name)
    connect_router("after")


def test_subtraction_of_networks_equals_that_of_their_addresses():
    generator = random.Random(1)
    for _ in range(300):
        networks, excluded = ([ipaddress.IPv4Network((generator.randrange(64), generator.randint(26, 32)), strict=False)
                               for _ in range(generator.randrange(4))] for _ in range(2))

        assert set().union(*subtract_networks(networks, excluded)) == set().union(*networks) - set().union(*excluded)
