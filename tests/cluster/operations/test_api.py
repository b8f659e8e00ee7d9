"""The HTTP API as an orchestrator uses it."""

import re

import pytest

from api_session import SPECIFICATION, ApiSession
from dev_cluster import wait_until

VM = {"gateway": "shop", "host": "host-0", "address": "10.0.0.77"}


@pytest.fixture
def api(shared_cluster):
    return ApiSession(shared_cluster)


@pytest.mark.parametrize("server_index", range(3))
def test_put_and_delete_are_idempotent_and_check_preconditions(shared_cluster, server_index):
    api = ApiSession(shared_cluster, server_index=server_index)
    path = f"/v1/vms/put-{server_index}"
    created = api.send_request("PUT", f"{path}?wait=20s", VM)
    assert (created["created"], created["synchronized"]) == (1, True)
    uid = created["changes"][0]["uid"]
    assert api.send_request("PUT", path, VM)["unchanged"] == 1

    moved = {**VM, "host": "host-1", "uid": uid, "generation": 1}
    assert api.send_request("PUT", path, moved)["updated"] == 1
    api.send_request("PUT", path, {**moved, "host": "host-2"}, expected_status=412)
    api.send_request("DELETE", f"{path}?uid={uid + 1}", expected_status=412)
    assert api.get(path)["host"] == "host-1"

    assert api.send_request("DELETE", f"{path}?uid={uid}&generation=2")["deleted"] == 1
    assert api.send_request("DELETE", f"{path}?uid={uid}")["deleted"] == 0
    api.send_request("GET", path, expected_status=404)


@pytest.mark.parametrize("invalid_vm, expected_message", [
    ({**VM, "name": "b", "adress": "x"}, "vms[1].adress: unknown key"),
    ({**VM, "name": "b", "address": "10.0.0.256"}, "vms[1].address"),
    ({**VM, "name": "b", "host": "host-9"}, 'vm "b": host: "host-9" is not declared'),
    ({**VM, "name": "valid"}, "declared twice"),
])
def test_invalid_batch_changes_nothing(api, invalid_vm, expected_message):
    result = api.send_request("POST", "/v1/apply", {"vms": [{**VM, "name": "valid"}, invalid_vm]}, 400)
    assert expected_message in result["error"]["message"]
    api.send_request("GET", "/v1/vms/valid", expected_status=404)


def test_malformed_bodies_are_rejected(api):
    for body in [b"", b"{", b"[]", b"{}", b"null", b'{"vms": "\xff"}', b"[" * 100000]:
        api.send_request("POST", "/v1/apply?prune=true", body, expected_status=400)
    api.get("/v1/vms/vm-0")


def test_pages_list_each_item_once(api):
    wait_until(lambda: len(api.get("/v1/leases?gateway=blog")["leases"]) > 1)
    for collection, query, key in [("vms", "prefix=vm-", "name"), ("leases", "gateway=blog", "id")]:
        target = f"/v1/{collection}?{query}"
        pages = [api.get(f"{target}&limit=1")]
        while "next_page_token" in pages[-1]:
            pages.append(api.get(f"{target}&limit=1&page_token={pages[-1]['next_page_token']}"))
        assert len(pages) > 1
        assert [page[collection][0][key] for page in pages] == [item[key] for item in api.get(target)[collection]]


def test_wait_names_a_host_that_is_down(api):
    manifest = {"hosts": [{"name": "absent", "underlay": "10.0.9.9"}], "vms": [{**VM, "name": "w", "host": "absent"}]}
    result = api.send_request("POST", "/v1/apply?wait=300ms", manifest, expected_status=202)
    assert not result["synchronized"] and "absent" in result["pending_nodes"]
    api.send_request("DELETE", "/v1/hosts/absent", expected_status=409)
    api.send_request("POST", "/v1/apply", {"delete": [{"kind": "host", "name": "absent"}, {"kind": "vm", "name": "w"}]})


@pytest.mark.parametrize("role, expected_statuses", [
    (None, [401, 401, 401, 401, 401]),
    ("border", [403, 403, 403, 403, 403]),
    ("agent", [200, 403, 403, 403, 403]),
    ("viewer", [200, 200, 403, 403, 403]),
    ("orchestrator", [200, 200, 200, 403, 403]),
    ("admin", [200, 200, 200, 200, 200]),
])
def test_roles(shared_cluster, role, expected_statuses):
    api = ApiSession(shared_cluster, role, "host-0")
    requests = [("GET", "/v1/hosts/host-0", None), ("GET", "/v1/hosts/host-1", None),
                ("PUT", "/v1/vms/role?dry_run", VM), ("POST", "/v1/borders/border-0/drain?dry_run", None),
                ("POST", "/v1/apply?prune&dry_run", {"vms": []})]
    for request, expected_status in zip(requests, expected_statuses, strict=True):
        api.send_request(*request, expected_status)


def test_changes_record_their_actor(shared_cluster, api):
    ApiSession(shared_cluster, "orchestrator", "nova", server_index=1).send_request("PUT", "/v1/vms/audited", VM)
    api.send_request("DELETE", "/v1/vms/audited")
    changes = api.get("/v1/changes?name=audited")["changes"]
    assert [(change["actor"], change["action"]) for change in changes] == [
        ("admin/tester", "deleted"), ("orchestrator/nova", "created")]


def test_every_documented_read_matches_its_schema(api):
    lease_id = wait_until(lambda: api.get("/v1/leases?gateway=blog")["leases"])[0]["id"]
    names = {"borders": "border-0", "hosts": "host-0", "gateways": "shop", "vms": "vm-0", "leases": lease_id,
             "lookup": "203.0.113.1:2000", "tenants": "unused", "vm_limits": "unused", "address_pools": "unused",
             "addresses": "203.0.113.1"}
    api.send_request("POST", "/v1/apply", {"tenants": [{"name": "unused"}], "vm_limits": [{"name": "unused"}],
                                           "address_pools": [{"name": "unused", "prefixes": []}]})
    for pattern, operations in SPECIFICATION["paths"].items():
        if "get" in operations and "application/json" in operations["get"]["responses"]["200"]["content"]:
            assert api.get(re.sub(r"(\w+)/\{\w+\}", lambda match: f"{match[1]}/{names[match[1]]}", pattern))
