"""The roles hypervisor and tenant. vm-0 and vm-1 use acme's gateway shop, and vm-2 and vm-3 globex's gateway blog."""

import pytest

from api_session import SPECIFICATION, ApiSession
from tcp_pairs import TcpServer

GUEST = {"gateway": "shop", "address": "10.0.0.77"}
SCOPED_READS = {"/v1/vms", "/v1/gateways", "/v1/hosts", "/v1/borders", "/v1/flows", "/v1/top", "/v1/status",
                "/v1/version", "/v1/identities", "/v1/tenants", "/v1/vm_limits", "/v1/address_pools"}


@pytest.fixture
def admin(shared_cluster):
    return ApiSession(shared_cluster)


def list_names(session, collection):
    return [resource["name"] for resource in session.get(f"/v1/{collection}")[collection]]


@pytest.mark.parametrize("role, name, own_filter", [("hypervisor", "host-0", "host=host-0"),
                                                    ("tenant", "acme", "tenant=acme")])
def test_reads_show_only_the_own_vms(shared_cluster, admin, role, name, own_filter):
    server = TcpServer(shared_cluster)
    pairs = [server.open_pairs(f"vm-{index}") for index in range(4)]
    assert all(pairs)
    own_names = [vm["name"] for vm in admin.get(f"/v1/vms?{own_filter}")["vms"]]
    admin.send_request("POST", "/v1/apply", {"tenants": [{"name": "globex"}], "vm_limits": [{"name": "vm-3"}],
                                             "address_pools": [{"name": "spare", "prefixes": ["192.0.2.0/30"]}]})
    session = ApiSession(shared_cluster, role, name)

    assert list_names(session, "vms") == own_names
    assert {flow["vm"] for flow in session.get("/v1/flows")["flows"]} == set(own_names)
    filtered = session.get(f"/v1/flows?destination={server.endpoint}")
    assert (sorted(flow["vm"] for flow in filtered["flows"]), filtered["warnings"]) == (own_names, [])
    assert {vm["name"] for vm in session.get("/v1/top")["vms"]} == set(own_names)
    assert session.get("/v1/vms/vm-0/diagnosis")["vm"] == "vm-0"
    assert list_names(session, "gateways") == (["shop"] if role == "tenant" else [])
    assert list_names(session, "borders") == list_names(session, "address_pools") == []
    assert list_names(session, "tenants") == list_names(session, "vm_limits") == []
    for target in ("vms/vm-3", "vms/vm-3/diagnosis", "flows?vm=vm-3", "flows?gateway=blog", "top?host=host-1",
                   "gateways/blog", "hosts/host-1"):
        session.send_request("GET", f"/v1/{target}", expected_status=404)
    scoped_reads = SCOPED_READS | ({"/v1/usage"} if role == "tenant" else set())
    for path, operations in SPECIFICATION["paths"].items():
        if "get" in operations and "{" not in path and path not in scoped_reads:
            session.send_request("GET", path, expected_status=403)
    for target in ("lookup/203.0.113.1:2000", "addresses/203.0.113.1/holders", "gateways/shop/blocks", "leases/1",
                   "hosts/host-0/reload"):
        session.send_request("GET", f"/v1/{target}", expected_status=403)


def test_hypervisor_changes_only_the_vms_on_its_host(shared_cluster, admin):
    source, destination = (ApiSession(shared_cluster, "hypervisor", f"host-{index}") for index in (0, 1))
    source.send_request("PUT", "/v1/vms/web", {**GUEST, "host": "host-0"})

    error = destination.send_request("PUT", "/v1/vms/web?confirm", {**GUEST, "host": "host-1"}, 409)["error"]
    assert 'is declared on host "host-0"' in error["message"] and error["resource"]["name"] == "web"
    destination.send_request("DELETE", "/v1/vms/web", expected_status=409)
    source.send_request("PUT", "/v1/vms/web", {**GUEST, "host": "host-1"}, 403)
    for method, target, body in [("PUT", "gateways/shop", admin.get("/v1/gateways/shop")),
                                 ("DELETE", "gateways/shop", None), ("POST", "addresses/203.0.113.1/drain", None),
                                 ("PUT", "hosts/host-0", {"underlay": "10.9.9.9"}),
                                 ("POST", "apply?prune", {"vms": []})]:
        source.send_request(method, f"/v1/{target}", body, 403)
    assert admin.get("/v1/vms/web")["host"] == "host-0"

    source.send_request("DELETE", "/v1/vms/web")
    destination.send_request("PUT", "/v1/vms/web", {**GUEST, "host": "host-1"})
    destination.send_request("DELETE", "/v1/vms/web")


def test_tenant_changes_only_its_gateways(shared_cluster, admin):
    admin.send_request("PUT", "/v1/gateways/mail", {"tenant": "acme", "addresses": []})
    tenant = ApiSession(shared_cluster, "tenant", "acme")
    shop, blog, vm = (admin.get(f"/v1/{path}") for path in ("gateways/shop", "gateways/blog", "vms/vm-0"))
    for path, body in [("gateways/blog", {**blog, "max_ports_per_vm": 100}),
                       ("gateways/new", {"tenant": "acme", "addresses": []}),
                       ("gateways/shop", {**shop, "addresses": blog["addresses"]}),
                       ("gateways/shop", {**shop, "addresses": ["203.0.113.200"]}),
                       ("gateways/shop", {**shop, "flow_log": True}),
                       ("gateways/shop", {**shop, "mapping": "endpoint_independent"}),
                       ("vms/vm-2", {**admin.get("/v1/vms/vm-2"), "gateway": "shop"}),
                       ("vms/vm-0", {**vm, "gateway": "blog"}), ("vms/vm-0", {**vm, "interface": "vm-2"}),
                       ("vms/new", {**GUEST, "host": "host-0"})]:
        assert "globex" not in str(tenant.send_request("PUT", f"/v1/{path}", body, 403))
    tenant.send_request("DELETE", "/v1/vms/vm-2", expected_status=403)
    tenant.send_request("POST", f"/v1/addresses/{blog['addresses'][0]}/drain", expected_status=403)

    assert tenant.update_resource("/v1/gateways/shop", max_ports_per_vm=5000)["updated"] == 1
    assert tenant.send_request("PUT", "/v1/vms/vm-0?dry_run", {**vm, "gateway": "mail"})["updated"] == 1
    assert tenant.send_request("POST", f"/v1/addresses/{shop['addresses'][0]}/drain?dry_run")["updated"] == 1
    admin.send_request("DELETE", "/v1/gateways/mail")


def test_revoked_tenants_are_not_listed_to_nodes_or_other_tenants(shared_cluster, admin):
    admin.send_request("POST", "/v1/revoke?role=tenant&name=initech")
    assert "initech" in str(admin.get("/v1/identities"))
    for role in "agent", "tenant", "hypervisor":
        assert ApiSession(shared_cluster, role, "host-0").get("/v1/identities")["identities"] == []
