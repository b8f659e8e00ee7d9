"""The old and new values of past changes, and their rollback."""

import json

import pytest

from api_session import ApiSession
from tcp_pairs import TcpServer, assert_connected


@pytest.fixture
def api(shared_cluster):
    return ApiSession(shared_cluster)


def get_last_change(api):
    return api.get("/v1/changes?limit=1&actor=tester")["changes"][0]


def export_region(api):
    """Returns what is declared, and which borders and addresses are drained."""
    resources = [api.get("/v1/settings")]
    for collection in "borders", "hosts", "gateways", "vms":
        resources += api.get(f"/v1/{collection}")[collection]
    return [({key: value for key, value in resource.items() if key not in ("uid", "generation", "status")},
             resource.get("status", {}).get("drain_requested"),
             [row["state"] == "draining" for row in resource.get("status", {}).get("addresses", [])])
            for resource in resources]


def test_changes_show_old_and_new_values_and_roll_back_in_reverse_order(shared_cluster, api):
    [pair] = TcpServer(shared_cluster).open_pairs("vm-0")
    change_ids = []
    for limit in 1000, 2000:
        api.update_resource("/v1/gateways/shop", max_ports_per_vm=limit)
        change_ids.append(get_last_change(api)["id"])
    assert get_last_change(api)["fields"] == {"max_ports_per_vm": {"from": 1000, "to": 2000}}
    assert "max_ports_per_vm: 0 -> 1000" in shared_cluster.run_cli("changes", "--name", "shop").stdout

    assert "changed again" in shared_cluster.run_cli("rollback", change_ids[0], check=False).stderr
    assert "max_ports_per_vm: 2000 -> 1000" in shared_cluster.run_cli("rollback", change_ids[1], "--dry-run").stdout
    for change_id in reversed(change_ids):
        shared_cluster.run_cli("rollback", change_id, "--wait")
    assert shared_cluster.get_json("rollback", change_ids[0])["updated"] == 0
    assert api.get("/v1/gateways/shop")["max_ports_per_vm"] == 0
    assert_connected(pair)


@pytest.mark.parametrize("target, manifest", [
    ("apply", {"settings": {"host_timeout": "1m30s"}, "delete": [{"kind": "vm", "name": "vm-3"}],
               "hosts": [{"name": "new", "underlay": "10.9.9.9"}],
               "gateways": [{"name": "new", "addresses": ["203.0.113.64/30"]}],
               "vms": [{"name": "vm-2", "gateway": "new", "host": "new", "address": "10.0.0.9"}]}),
    ("borders/border-0/drain", None), ("addresses/203.0.113.1/drain", None)])
def test_rollback_restores_every_resource_of_a_request(shared_cluster, api, target, manifest):
    pairs = TcpServer(shared_cluster).open_pairs("vm-0")  # Keeps a draining address in its gateway.
    original = export_region(api)
    api.send_request("POST", f"/v1/{target}", manifest)
    changed = export_region(api)
    assert pairs and changed != original

    for expected in original, changed, original:
        api.send_request("POST", f"/v1/changes/{get_last_change(api)['id']}/rollback")
        assert export_region(api) == expected


def test_rollback_checks_its_id_and_the_role(shared_cluster, api):
    api.send_request("PUT", "/v1/hosts/spare", json.dumps({"underlay": "10.9.9.8"}))
    target = f"/v1/changes/{get_last_change(api)['id']}/rollback"
    for role in "viewer", "orchestrator", "tenant":
        ApiSession(shared_cluster, role).send_request("POST", target, expected_status=403)
    for change_id, expected_status in ("99999999", 404), ("1.7", 404), ("x", 400), ("1.", 400):
        api.send_request("POST", f"/v1/changes/{change_id}/rollback", expected_status=expected_status)
