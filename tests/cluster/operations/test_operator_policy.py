"""Region-wide rules, tenants' rules, ceilings, suspensions and VM limits, on both packet paths."""

import contextlib
import itertools
import re
import socket
import types

import pytest

from api_session import ApiSession
from attachments import UdpFlow
from dev_cluster import wait_until
from migrating_guests import MigratingGuest, assert_reset
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_connected

GUEST_NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def module_cluster(create_module_cluster, packet_path_arguments):
    return create_module_cluster().start(*packet_path_arguments)


@pytest.fixture
def cluster(module_cluster):
    """Tenant acme has gateway shop with vm-0 and vm-1, and globex has blog with vm-2. Each test starts without
    policy."""
    api = ApiSession(module_cluster)
    for path in "/v1/gateways/shop", "/v1/gateways/blog":
        api.update_resource(path, exempt_destinations=[], tenant_rules={})
    api.update_resource("/v1/settings", denied_destinations=[])
    for collection in "tenants", "vm_limits":
        for resource in api.get(f"/v1/{collection}")[collection]:
            module_cluster.run_cli("delete", collection, resource["name"], "--wait")
    return module_cluster


@pytest.fixture
def guest(cluster):
    """A third VM of acme, whose device the dev cluster does not replace when it is declared anew."""
    name = f"guest{next(GUEST_NUMBERS)}"
    with contextlib.ExitStack() as stack:
        created = MigratingGuest(types.SimpleNamespace(cluster=cluster, stack=stack), name, "host-0", "10.0.0.9",
                                 "shop", ["host-0"], guest_id=f"{name}-id")
        created.declare_host("host-0", "--wait")
        yield created
        cluster.run_cli("delete", "vm", name, "--wait")


def open_guest_pairs(guest, count):
    """Stops at the first refused connection."""
    pairs = []
    with contextlib.suppress(ConnectionRefusedError):
        while len(pairs) < count:
            pairs += guest.open_tcp_pairs()
    return pairs


def make_rule(server):
    return {"protocol": "tcp", "ports": server.listener.getsockname()[1]}


def can_connect(server, vm_name):
    pairs = server.open_pairs(vm_name)
    for pair in pairs:
        assert_connected(pair)
    return bool(pairs)


def has_egress(cluster, vm_name):
    """Tolerates a border that is withdrawn."""
    with contextlib.suppress(OSError):
        return can_connect(TcpServer(cluster), vm_name)


def assert_diagnosis(cluster, vm_name, text):
    wait_until(lambda: text in cluster.run_cli("diagnose", "vm", vm_name, check=False).stdout, 60, text)


def test_region_rule_ends_and_refuses_flows_except_toward_a_gateways_exemptions(cluster):
    api = ApiSession(cluster)
    mail_server, web_server = TcpServer(cluster), TcpServer(cluster)
    [mail_pair], [web_pair] = mail_server.open_pairs("vm-0"), web_server.open_pairs("vm-0")
    [exempt_pair] = mail_server.open_pairs("vm-2")
    udp_flow = UdpFlow.open(cluster, "vm-1")
    rules = [make_rule(mail_server), {"protocol": "udp", "ports": udp_flow.server_port}]
    api.update_resource("/v1/gateways/shop", exempt_destinations=[{"address": "192.0.2.0/24"}])
    api.update_resource("/v1/gateways/blog", exempt_destinations=[{"address": SERVER_ADDRESS, "protocol": "tcp"}])
    settings = {**api.get("/v1/settings"), "denied_destinations": rules}
    assert wait_until(lambda: not (preview := api.send_request("PUT", "/v1/settings?dry_run=true", settings))[
        "warnings"] and preview)["affected_flows"] == 2
    ApiSession(cluster, "orchestrator").send_request("PUT", "/v1/settings", settings, 403)

    api.send_request("PUT", "/v1/settings?wait=20s", settings)

    for connection in mail_pair:
        assert_reset(connection)
    wait_until(lambda: not udp_flow.passes_reply())
    assert not udp_flow.passes_request()
    assert not can_connect(mail_server, "vm-0") and not can_connect(mail_server, "vm-1")
    assert can_connect(mail_server, "vm-2")
    assert_connected(web_pair)
    assert_connected(exempt_pair)
    assert_diagnosis(cluster, "vm-0", "the region or gateway shop denies the destination")
    tenant = ApiSession(cluster, "tenant", "acme")
    gateway = tenant.get("/v1/gateways/shop")
    assert len(gateway["status"]["region_denied_destinations"]) == 2
    tenant.send_request("PUT", "/v1/gateways/shop", {**gateway, "exempt_destinations": rules}, 403)
    tenant.update_resource("/v1/gateways/shop", tenant_rules={"allowed_destinations": rules})
    assert not can_connect(mail_server, "vm-0")


def test_tenants_allowlist_outlasts_an_operators_write_and_can_be_rolled_back(cluster):
    tenant = ApiSession(cluster, "tenant", "acme")
    allowed_server, denied_server, other_server = (TcpServer(cluster) for _ in range(3))
    [allowed_pair], [other_pair] = allowed_server.open_pairs("vm-0"), other_server.open_pairs("vm-0")
    declaration = tenant.get("/v1/gateways/shop")
    del declaration["generation"]

    tenant.update_resource("/v1/gateways/shop", tenant_rules={
        "allowed_destinations": [make_rule(allowed_server), make_rule(denied_server)],
        "denied_destinations": [make_rule(denied_server)]})
    assert ApiSession(cluster).send_request("PUT", "/v1/gateways/shop", declaration)["updated"] == 0

    assert_reset(other_pair[0])
    assert_connected(allowed_pair)
    assert [can_connect(server, "vm-1") for server in (allowed_server, denied_server, other_server)] == [
        True, False, False]
    with cluster.create_socket("vm-0", socket.SOCK_DGRAM) as client, pytest.raises(OSError) as error:
        client.connect(allowed_server.listener.getsockname())
        client.send(b"x")
        client.recv(1)
    assert not isinstance(error.value, TimeoutError)
    assert can_connect(other_server, "vm-2")

    [change] = wait_until(lambda: [change for change in cluster.get_json("changes", "--limit", 1)["changes"]
                                   if change["actor"] == "tenant/acme"])
    cluster.run_cli("rollback", change["id"], "--wait")
    assert can_connect(other_server, "vm-1")


def test_suspended_tenant_cannot_connect_or_be_resumed_by_its_hypervisor(cluster, guest):
    server = TcpServer(cluster)
    [pair], [neighbor_pair] = server.open_pairs("vm-1"), server.open_pairs("vm-2")
    assert cluster.get_json("tenant", "suspend", "acme", "--dry-run")["affected_flows"] >= 1
    assert 'tenant "acne" not found' in cluster.run_cli("tenant", "suspend", "acne", check=False).stderr

    ApiSession(cluster, "orchestrator").send_request("POST", "/v1/tenants/acme/suspend?wait=20s")

    assert_reset(pair[0])
    assert_connected(neighbor_pair)
    assert_diagnosis(cluster, "vm-0", "`blocknat tenant resume acme`")
    tenant, hypervisor = ApiSession(cluster, "tenant", "acme"), ApiSession(cluster, "hypervisor", "host-0")
    assert tenant.get("/v1/tenants/acme")["status"] == {"suspended": True, "gateways": 1, "addresses": 1, "vms": 3}
    assert ApiSession(cluster, "tenant", "globex").get("/v1/tenants")["tenants"] == []
    for session in tenant, hypervisor:
        session.send_request("POST", "/v1/tenants/acme/resume", expected_status=403)
        session.send_request("DELETE", "/v1/tenants/acme", expected_status=403)
    redeclare_vm(hypervisor, guest.name)
    cluster.apply_manifest(tenants=[{"name": "acme", "max_vms": 10}])
    assert not open_guest_pairs(guest, 1) and not can_connect(server, "vm-1")
    assert hypervisor.get("/v1/vms/vm-0")["status"]["suspended"]

    cluster.run_cli("tenant", "resume", "acme", "--wait")
    wait_until(lambda: open_guest_pairs(guest, 1) and can_connect(server, "vm-1"))


def redeclare_vm(hypervisor, name):
    """As the libvirt hook does when a guest restarts."""
    declaration = {key: value for key, value in hypervisor.get(f"/v1/vms/{name}").items()
                   if key not in ("uid", "generation")}
    assert hypervisor.send_request("DELETE", f"/v1/vms/{name}")["deleted"] == 1
    hypervisor.send_request("PUT", f"/v1/vms/{name}?wait=20s", declaration)


def test_ceiling_bounds_a_tenants_vms_and_only_an_admin_changes_it(cluster):
    assert ApiSession(cluster).send_request("POST", "/v1/apply?wait=20s", {"tenants": [
        {"name": "acme", "max_ports_per_vm": 3, "max_vms": 2}, {"name": "acne"}]})["warnings"] == [
        "tenant acne has no gateway yet"]

    server = TcpServer(cluster)
    assert [len(server.open_pairs(name, 5)) for name in ("vm-1", "vm-2")] == [3, 5]
    assert_diagnosis(cluster, "vm-1", "Raise max_ports_per_vm on tenant acme")
    orchestrator = ApiSession(cluster, "orchestrator")
    for session in orchestrator, ApiSession(cluster, "tenant", "acme"):
        session.send_request("PUT", "/v1/tenants/acme", {}, 403)
    error = orchestrator.send_request(
        "PUT", "/v1/vms/third", {"gateway": "shop", "host": "host-0", "address": "10.0.0.99"}, 409)["error"]
    assert "max_vms: the change needs 3, which exceeds the limit of 2" in error["message"]
    assert "acme" in cluster.run_cli("get", "tenants").stdout


def test_vm_limit_outlasts_the_vms_declaration(cluster, guest):
    hypervisor, path = ApiSession(cluster, "hypervisor", "host-0"), f"/v1/vm_limits/{guest.guest_id}"
    orchestrator = ApiSession(cluster, "orchestrator")
    assert "no VM has this name" in orchestrator.send_request("PUT", f"{path}-typo?dry_run=true", {})["warnings"][0]
    assert orchestrator.send_request("PUT", f"{path}?wait=20s", {"max_flows": 2})["warnings"] == []
    assert orchestrator.get(path)["status"] == {"vms": [guest.name]}
    pairs = open_guest_pairs(guest, 5)
    assert len(pairs) == 2 and len(TcpServer(cluster).open_pairs("vm-1", 5)) == 5

    for session in hypervisor, ApiSession(cluster, "tenant", "acme"):
        session.send_request("PUT", path, {}, 403)
        session.send_request("DELETE", path, expected_status=403)
    redeclare_vm(hypervisor, guest.name)

    pairs += wait_until(lambda: open_guest_pairs(guest, 1))
    pairs += open_guest_pairs(guest, 5)
    assert len(pairs) == 4
    assert hypervisor.get(f"/v1/vms/{guest.name}")["status"]["limits"] == {"max_flows": 2}
    assert_diagnosis(cluster, guest.name, f"Raise max_flows on vm_limit {guest.guest_id}")
    cluster.run_cli("delete", "vm_limit", guest.guest_id, "--wait")
    assert len(open_guest_pairs(guest, 5)) == 5


def test_preview_of_a_rule_queries_only_a_sample_of_a_large_region(create_cluster):
    api = ApiSession(create_cluster().start("--controllers=1", "--borders=1", "--hosts=1"))
    names = [f"idle-{index}" for index in range(1100)]
    api.send_request("POST", "/v1/apply", {
        "hosts": [{"name": name, "underlay": "10.9.9.9"} for name in names],
        "vms": [{"name": name, "gateway": "shop", "host": name, "address": "10.0.0.9"} for name in names]})

    silent_hosts, estimate = api.send_request(
        "PUT", "/v1/settings?dry_run=true", {"denied_destinations": [{"ports": 25}]})["warnings"][-2:]

    assert "estimated from one host in 5" in estimate
    assert 150 < int(re.search(r"from (\d+) host", silent_hosts)[1]) < 300


def test_restore_brings_back_the_backups_policy(create_cluster, tmp_path):
    cluster = create_cluster()
    region_path = tmp_path / "region.yaml"
    region_path.write_text('''
gateways: [{name: shop, addresses: [203.0.113.1], reuse_delay: 1s}, {name: blog, addresses: [203.0.113.2]}]
vms:
  - {name: vm-0, gateway: shop, host: host-0, address: 10.0.0.5}
  - {name: vm-1, gateway: blog, host: host-0, address: 10.0.0.5}
vm_limits: [{name: vm-0, max_ports: 2}]''')
    cluster.start("--hosts", 1, "--borders", 1, "-f", region_path)
    mail_server, web_server = TcpServer(cluster), TcpServer(cluster)
    cluster.apply_manifest(settings={"denied_destinations": [make_rule(mail_server)]})
    cluster.run_cli("tenant", "suspend", "blog")
    cluster.run_cli("backup", "save", tmp_path / "backup")
    cluster.apply_manifest(settings={}, delete=[{"kind": "tenant", "name": "blog"},
                                                {"kind": "vm_limit", "name": "vm-0"}])
    wait_until(lambda: can_connect(mail_server, "vm-1"))

    cluster.run_cli("backup", "restore", tmp_path / "backup", "--yes")

    assert_diagnosis(cluster, "vm-1", "error [suspended]")
    wait_until(lambda: cluster.get_json("get", "host", "host-0")["status"]["in_sync"], 60)
    wait_until(lambda: has_egress(cluster, "vm-0"), 60)
    assert len(web_server.open_pairs("vm-0", 5)) == 2
    assert not can_connect(mail_server, "vm-0") and not can_connect(web_server, "vm-1")
