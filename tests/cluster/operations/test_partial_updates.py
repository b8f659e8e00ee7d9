"""PATCH, the keys that `apply` resets, a tenant's prune, and the filters of a list."""

import concurrent.futures
import itertools
import json

import pytest

from api_session import SPECIFICATION, ApiSession

MAIL_RULE = {"protocol": "tcp", "ports": "25"}
ADDRESSES = (f"203.0.113.{index}" for index in itertools.count(100))


@pytest.fixture
def admin(shared_cluster):
    return ApiSession(shared_cluster)


def create_gateway(session, name, **fields):
    session.send_request("PUT", f"/v1/gateways/{name}", {"addresses": [next(ADDRESSES)], **fields})
    return read_declaration(session, f"/v1/gateways/{name}")


def read_declaration(session, path):
    return {key: value for key, value in session.get(path).items() if key not in ("status", "generation")}


def test_patch_keeps_the_keys_that_it_does_not_name(shared_cluster, admin):
    gateway = create_gateway(admin, "kept", flow_log=True, denied_destinations=[MAIL_RULE], max_flows_per_vm=50)
    patch = {"addresses": [*gateway["addresses"], next(ADDRESSES)], "max_flows_per_vm": None}
    orchestrator = ApiSession(shared_cluster, "orchestrator", "cloud", server_index=1)

    [preview] = orchestrator.send_request("PATCH", "/v1/gateways/kept?dry_run=true", patch)["changes"]
    assert read_declaration(admin, "/v1/gateways/kept") == gateway
    [change] = orchestrator.send_request("PATCH", "/v1/gateways/kept?wait=20s", patch)["changes"]

    assert change["fields"] == preview["fields"] and change["fields"].keys() == patch.keys()
    assert read_declaration(admin, "/v1/gateways/kept") == gateway | patch | {"max_flows_per_vm": 0}


def test_empty_patch_changes_no_resource_of_any_kind(admin):
    admin.send_request("PUT", "/v1/tenants/empty", {"max_vms": 5})
    admin.send_request("PUT", "/v1/vm_limits/vm-0", {"max_flows": 5000})
    admin.send_request("PUT", "/v1/address_pools/empty", {"prefixes": ["203.0.113.240/30"]})
    admin.send_request("PUT", "/v1/gateways/pooled", {"address_pool": "empty", "address_count": 1})
    paths = [path for path, operations in SPECIFICATION["paths"].items() if "patch" in operations]
    assert len(paths) >= 8
    for path in paths:
        collection = path.split("/")[2]
        items = [{}] if path == "/v1/settings" else admin.get(f"/v1/{collection}")[collection]
        for item in items:
            result = admin.send_request("PATCH", path.format(name=item.get("name")), {})
            assert (result["unchanged"], result["changes"]) == (1, []), path


def test_concurrent_patches_on_all_controllers_lose_no_key(shared_cluster, admin):
    create_gateway(admin, "raced")
    keys = ["max_flows_per_vm", "max_ports_per_vm", "max_connection_rate_per_vm"]
    sessions = [ApiSession(shared_cluster, server_index=index) for index in range(3)]

    def send_patches(session, key):
        for value in range(1000, 1020):
            [change] = session.send_request("PATCH", "/v1/gateways/raced", {key: value})["changes"]
            assert session.get("/v1/gateways/raced")[key] == value
            assert change.get("fields", {key: None}).keys() == {key}

    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(send_patches, sessions, keys))

    gateway = admin.get("/v1/gateways/raced")
    assert [gateway[key] for key in keys] == [1019] * 3 and gateway["generation"] == 61


def test_first_patches_of_the_settings_lose_no_key(shared_cluster, admin):
    patches = [{"host_timeout": "40s"}, {"denied_destinations": [{"protocol": "tcp", "ports": "1"}]}]
    sessions = [ApiSession(shared_cluster, server_index=index) for index in range(2)]
    for session in sessions:
        session.get("/v1/version")

    with concurrent.futures.ThreadPoolExecutor() as executor:
        list(executor.map(lambda session, patch: session.send_request("PATCH", "/v1/settings", patch), sessions,
                          patches))

    settings = admin.get("/v1/settings")
    assert settings["host_timeout"] == "40s" and len(settings["denied_destinations"]) == 1


def test_repeated_patch_does_not_undo_a_later_write(admin):
    create_gateway(admin, "repeated")

    def send_patch():
        admin.connection.request("PATCH", "/v1/gateways/repeated", '{"max_flows_per_vm": 7}',
                                 {"blocknat-request-id": "1", "content-type": "application/merge-patch+json"})
        return json.load(admin.connection.getresponse())["updated"]

    assert send_patch() == 1
    admin.send_request("PATCH", "/v1/gateways/repeated", {"max_flows_per_vm": 8})

    assert send_patch() == 0 and admin.get("/v1/gateways/repeated")["max_flows_per_vm"] == 8


def test_invalid_patch_names_its_cause_and_changes_nothing(admin):
    gateway = create_gateway(admin, "invalid", flow_log=True)
    for body, status, cause in [({"flow_logs": False}, 400, "unknown key"),
                                ({"flow_logs": None}, 400, "unknown key"),
                                ({"tenant_rules": {"denied_destination": None}}, 400, "unknown key"),
                                ({"flow_log": False, "udp_timeout": "soon"}, 400, "udp_timeout"),
                                ({"addresses": None}, 400, "addresses"),
                                ({"name": "other"}, 400, "differs"),
                                ({"tenant": "other"}, 409, "cannot change"),
                                ({"flow_log": False, "generation": 2}, 412, "generation: expected 2, found 1"),
                                ({"flow_log": False, "uid": 999}, 412, "uid: expected 999"),
                                ({"status": dict.fromkeys(map(str, range(99)))}, 400, "more than 64 keys"),
                                ("[]", 400, "JSON object"),
                                ('{"flow_log": false, "flow_log": true}', 400, "duplicate key"),
                                ("{" + " " * 70000 + "}", 400, "limit")]:
        assert cause in admin.send_request("PATCH", "/v1/gateways/invalid", body, status)["error"]["message"]
    for name in "missing", "invalid%2Fblocks", "invalid%3Fx":
        admin.send_request("PATCH", f"/v1/gateways/{name}", {"addresses": [next(ADDRESSES)]}, 404)

    assert read_declaration(admin, "/v1/gateways/invalid") == gateway
    assert admin.send_request("PATCH", "/v1/gateways/invalid", {"flow_log": False, "generation": 1})["updated"] == 1


def test_patch_respects_roles(shared_cluster, admin):
    create_gateway(admin, "scoped", tenant="initech", max_flows_per_vm=100, denied_destinations=[MAIL_RULE])
    for role, name, path, patch, status in [
            ("tenant", "initech", "gateways/scoped", {"max_flows_per_vm": 50}, 200),
            ("tenant", "initech", "gateways/scoped", {"max_flows_per_vm": None}, 403),
            ("tenant", "initech", "gateways/scoped", {"denied_destinations": None}, 403),
            ("tenant", "initech", "gateways/scoped", {"tenant_rules": {"denied_destinations": [MAIL_RULE]}}, 200),
            ("tenant", "initech", "gateways/scoped", {"tenant_rules": None}, 200),
            ("tenant", "initech", "gateways/shop", {"typo": 1}, 404),
            ("tenant", "initech", "settings", {}, 403),
            ("hypervisor", "host-0", "vms/vm-0", {"additional_prefixes": ["10.9.0.0/24"]}, 200),
            ("hypervisor", "host-0", "vms/vm-0", {"host": "host-1"}, 403),
            ("hypervisor", "host-0", "vms/vm-3", {"host": "host-0"}, 404),
            ("orchestrator", "cloud", "hosts/host-0", {"zone": "a"}, 403),
            ("viewer", "alice", "gateways/scoped", {}, 403),
            ("agent", "host-0", "hosts/host-0", {}, 403)]:
        ApiSession(shared_cluster, role, name).send_request("PATCH", f"/v1/{path}", patch, status)

    gateway = admin.get("/v1/gateways/scoped")
    assert gateway["max_flows_per_vm"] == 50 and gateway["denied_destinations"] and not gateway.get("tenant_rules")


def test_operators_patch_adopts_only_the_limits_that_it_names(shared_cluster, admin):
    create_gateway(admin, "lowered", tenant="hooli", max_flows_per_vm=1000, max_connection_rate_per_vm=1000)
    tenant, path = ApiSession(shared_cluster, "tenant", "hooli"), "/v1/gateways/lowered"
    tenant.send_request("PATCH", path, {"max_flows_per_vm": 500, "max_connection_rate_per_vm": 500})

    assert admin.send_request("PATCH", path, {})["unchanged"] == 1
    admin.send_request("PATCH", path, {"flow_log": True, "max_connection_rate_per_vm": 500})

    assert admin.get(path)["max_flows_per_vm"] == 500
    for patch, status in [({"max_connection_rate_per_vm": 501}, 403), ({"max_flows_per_vm": 1001}, 403),
                          ({"max_flows_per_vm": 1000}, 200), ({"operator_limits": {}}, 400)]:
        tenant.send_request("PATCH", path, patch, status)


def test_patch_command_takes_yaml_and_shows_the_changes(shared_cluster, admin):
    create_gateway(admin, "command", flow_log=True)

    output = shared_cluster.run_cli("patch", "gateway", "command", "-p", "{max_flows_per_vm: 9, flow_log: null}").stdout
    assert "  max_flows_per_vm: 0 -> 9\n  flow_log: yes -> no\n" in output
    shared_cluster.run_cli("patch", "gateway", "command", "-f", "-", input="\ufeff\r\nudp_timeout: 45s\r\n")
    assert admin.get("/v1/gateways/command")["udp_timeout"] == "45s"

    for arguments, cause in [(["gateway", "-p", "a: 1"], "takes a name"), (["settings", "x", "-p", "a: 1"], "no name"),
                             (["gateway", "command", "-p", "{}"], "empty"), (["lease", "1", "-p", "a: 1"], "leases"),
                             (["gateway", "command", "-p", "flow_log=true"], "expected a map"),
                             (["gateway", "command", "-p", "{a: 1, a: 2}"], "duplicate key"),
                             (["gateway", "command"], "--patch")]:
        result = shared_cluster.run_cli("patch", *arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr


@pytest.mark.parametrize("flag", ["--dry-run", "--yes"])
def test_apply_shows_each_key_that_it_resets(shared_cluster, admin, flag):
    gateway = create_gateway(admin, f"reset{flag}", flow_log=True, denied_destinations=[MAIL_RULE])
    declaration = {"name": gateway["name"], "addresses": [*gateway["addresses"], next(ADDRESSES)]}
    # The CLI lists only 100 changes without a reset.
    fillers = [{"name": f"a{flag}{index}", "underlay": "10.9.9.9"} for index in range(101)]

    output = shared_cluster.run_cli("apply", flag, "-f", "-",
                                    input=json.dumps({"hosts": fillers, "gateways": [declaration]})).stdout

    assert [line.split(":")[0].strip() for line in output.splitlines() if line.endswith("(reset)")] in (
        ["flow_log", "denied_destinations"], ["denied_destinations", "flow_log"])
    assert "  flow_log: yes -> no (reset)\n" in output


def test_prune_of_a_tenant_deletes_only_its_unlisted_resources(shared_cluster, admin):
    def list_resources():
        return {f"{collection}/{item['name']}" for collection in ("gateways", "vms", "hosts", "borders", "tenants")
                for item in admin.get(f"/v1/{collection}")[collection]}

    listed, _ = (create_gateway(admin, name, tenant="pruned") for name in ("listed", "unlisted"))
    vms = [{"name": f"in-{gateway}-{index}", "gateway": gateway, "host": "host-0", "address": "10.0.0.9",
            "interface": f"bn-{gateway}{index}"} for gateway in ("listed", "unlisted") for index in range(2)]
    shared_cluster.apply_manifest(vms=vms, tenants=[{"name": "pruned"}])
    manifest = {"gateways": [listed], "vms": [vms[0], vms[2] | {"gateway": "listed"}]}
    resources = list_resources()

    for role, query, status, cause in [("orchestrator", "prune&tenant=acme", 400, 'belongs to "pruned"'),
                                       ("orchestrator", "tenant=pruned", 400, "needs prune"),
                                       ("admin", "prune&tenant=", 400, "tenant's name"),
                                       ("tenant", "prune&tenant=pruned", 403, "may not prune")]:
        error = ApiSession(shared_cluster, role, "pruned").send_request("POST", f"/v1/apply?{query}", manifest, status)
        assert cause in error["error"]["message"]
    arguments = "apply", "--prune", "--tenant=pruned", "-f", "-"
    assert "3 deleted" in shared_cluster.run_cli(*arguments, "--dry-run", input=json.dumps(manifest)).stdout
    assert list_resources() == resources

    ApiSession(shared_cluster, "orchestrator").send_request("POST", "/v1/apply?prune&tenant=pruned", manifest)

    assert list_resources() == resources - {"gateways/unlisted", "vms/in-listed-1", "vms/in-unlisted-1"}


def test_hypervisor_finds_another_hosts_vm_only_by_its_guest_id_and_with_consent(shared_cluster, admin):
    def list_names(session, query):
        return [vm["name"] for vm in session.get(f"/v1/vms?{query}")["vms"]]

    admin.send_request("PUT", "/v1/vms/guest.a", {"gateway": "shop", "host": "host-0", "address": "10.0.0.9",
                                                  "interface": "bn-guest", "guest_id": "guest-1"})
    destination, tenant = ApiSession(shared_cluster, "hypervisor", "host-1"), ApiSession(shared_cluster, "tenant", "x")
    assert list_names(admin, "guest_id=guest-1") == ["guest.a"] and not list_names(destination, "guest_id=guest-1")

    admin.send_request("POST", "/v1/vms/guest.a/allow-migration")

    assert list_names(destination, "guest_id=guest-1&prefix=guest") == ["guest.a"]
    for session, query in (destination, "prefix=guest"), (destination, "guest_id=other"), (tenant, "guest_id=guest-1"):
        assert not list_names(session, query)


@pytest.mark.parametrize("query", ["host=host-0", "prefix=vm-", "prefix=vm-1", "host=host-1&prefix=v"])
def test_pages_of_a_filtered_list_have_each_vm_once(admin, query):
    filters = dict(pair.split("=") for pair in query.split("&"))
    expected = [vm["name"] for vm in admin.get("/v1/vms")["vms"]
                if vm["host"] == filters.get("host", vm["host"]) and vm["name"].startswith(filters.get("prefix", ""))]
    names, token = [], ""
    while token is not None:
        page = admin.get(f"/v1/vms?{query}&limit=1&page_token={token}")
        names += [vm["name"] for vm in page["vms"]]
        token = page.get("next_page_token")

    assert names == expected and names
