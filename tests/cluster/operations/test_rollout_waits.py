"""`--wait` awaits the host that loses a VM, and no unrelated host (AP7)."""

import concurrent.futures
import json
import time

import pytest

from api_session import ApiSession
from dev_cluster import wait_until
from tcp_pairs import TcpServer

DROP_CONTROLLER_SESSIONS = """table inet partition {
  chain output { type filter hook output priority 0; tcp dport 7400 drop; }
  chain input { type filter hook input priority 0; tcp sport 7400 drop; }
}
"""
DROP_STORE_TRAFFIC = """table inet partition {
  chain output { type filter hook output priority 0; oifname != lo tcp dport 7402-7404 drop; }
  chain input { type filter hook input priority 0; iifname != lo tcp dport 7402-7404 drop; }
}
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster().start("--hosts", 2, "--borders", 2)


def isolate_host(cluster, name):
    """The host still reaches the borders, so it keeps its leases."""
    cluster.run_in(name, "nft", "-f", "-", input=DROP_CONTROLLER_SESSIONS)
    wait_until(lambda: cluster.get_json("get", "host", name)["status"]["state"] == "isolated", timeout=60)


def apply_with_wait(cluster, manifest, *arguments, timeout="3s"):
    """Returns whether the response says that every node has applied `manifest`."""
    result = cluster.run_cli("apply", "-f", "-", "--yes", "--wait", "--timeout", timeout, "-o", "json", *arguments,
                             input=json.dumps(manifest), check=False)
    assert result.stdout, result.stderr
    return json.loads(result.stdout)["synchronized"]


def get_manifest(cluster, excluded_names):
    return {kind: [resource for resource in cluster.get_json("get", kind)[kind]
                   if resource["name"] not in excluded_names] for kind in ("borders", "hosts", "gateways", "vms")}


@pytest.mark.parametrize("change", ["move", "prune"])
def test_repeated_request_waits_for_the_previous_host(cluster, change):
    server = TcpServer(cluster)
    assert server.open_pairs("vm-1")
    if change == "move":
        vm = cluster.get_json("get", "vm", "vm-1")
        manifest = {"vms": [{"name": "vm-1", "gateway": vm["gateway"], "address": vm["address"], "host": "host-0"}]}
        arguments = []
    else:
        manifest, arguments = get_manifest(cluster, {"vm-1"}), ["--prune"]
    isolate_host(cluster, "host-1")
    assert not apply_with_wait(cluster, manifest, *arguments)

    is_synchronized = apply_with_wait(cluster, manifest, *arguments, timeout="10s")

    is_applied = cluster.get_json("get", "host", "host-1")["status"]["in_sync"]
    assert is_applied or not is_synchronized, "synchronized=true, but host-1 has not applied the change"


def test_restriction_waits_for_a_disconnected_host_with_leases(create_cluster):
    cluster = create_cluster().start("--controllers=1", "--borders=1")
    api, rules = ApiSession(cluster), [{"ports": 25}]
    shop = {"name": "shop", "tenant": "acme", "addresses": ["203.0.113.1"]}
    cluster.apply_manifest(settings={"host_timeout": "1h"})
    assert TcpServer(cluster).open_pairs("vm-1")
    cluster.run_cli("dev", "kill", "host-1")
    wait_until(lambda: api.send_request("POST", "/v1/apply?wait=1s", {"gateways": [shop | {"flow_log": True}]},
                                        None)["synchronized"], description="the end of host-1's session")

    for manifest in ({"settings": {"host_timeout": "1h", "denied_destinations": rules}},
                     {"gateways": [shop | {"denied_destinations": rules}]},
                     {"gateways": [shop | {"tenant_rules": {"allowed_destinations": rules}}]},
                     {"tenants": [{"name": "acme", "max_flows_per_vm": 9}]},
                     {"vm_limits": [{"name": "vm-1", "max_flows": 9}]}):
        for _ in range(2):
            assert "host-1" in api.send_request("POST", "/v1/apply?wait=100ms", manifest, 202)["pending_nodes"]


def test_prune_waits_for_the_fence_of_a_deleted_host(cluster):
    assert TcpServer(cluster).open_pairs("vm-1")
    manifest = get_manifest(cluster, {"host-1", "vm-1"})
    isolate_host(cluster, "host-1")
    # Of two borders, a silent one blocks every fence until it is confirmed down.
    cluster.run_cli("dev", "kill", "border-1")
    wait_until(lambda: cluster.get_json("get", "border", "border-1")["status"]["state"] == "down")

    is_synchronized = apply_with_wait(cluster, manifest, "--prune", timeout="10s")

    fencing_count = cluster.get_json("status")["blocks"]["fencing"]
    assert fencing_count == 0 or not is_synchronized, f"synchronized=true with fencing_count={fencing_count}"


@pytest.mark.parametrize("role", ["hypervisor", "orchestrator"])
def test_repeated_deletion_ignores_an_unrelated_host(cluster, role):
    assert TcpServer(cluster).open_pairs("vm-1")
    isolate_host(cluster, "host-1")
    gateway = cluster.get_json("get", "gateway", "shop")
    cluster.apply_manifest(gateways=[{**gateway, "max_ports_per_vm": 500}])
    session = ApiSession(cluster, role, "host-0")
    session.send_request("DELETE", "/v1/vms/vm-0?wait=20s")

    result = session.send_request("DELETE", "/v1/vms/vm-0?wait=3s", expected_status=None)

    assert "host-1" not in result["pending_nodes"], "the request waited for host-1, which never had vm-0"


def test_lagging_follower_waits_for_the_host_of_a_new_vm(cluster):
    index = 1 if cluster.get_json("status")["leader"] == "controller-2" else 2
    follower, api = f"controller-{index}", ApiSession(cluster, server_index=index)
    # The follower misses the VM's entry during the pause, and cannot read it from the store afterwards.
    cluster.run_in(follower, "nft", "-f", "-", input=DROP_STORE_TRAFFIC)
    cluster.run_cli("dev", "pause", follower)
    time.sleep(3)
    vm = {"name": "job", "gateway": "shop", "host": "host-1", "address": "10.0.0.9"}
    wait_until(lambda: cluster.run_cli("apply", "-f", "-", "--wait", input=json.dumps({"vms": [vm]}),
                                       check=False).returncode == 0, timeout=60)
    cluster.run_in("host-1", "nft", "-f", "-", input=DROP_CONTROLLER_SESSIONS)
    time.sleep(1)
    cluster.run_cli("dev", "resume", follower)
    time.sleep(0.5)  # A follower that lags for longer refuses writes.

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        response = executor.submit(api.send_request, "POST", "/v1/vms/job/suspend?confirm=true&wait=3s", None, None)
        time.sleep(0.1)
        cluster.run_in(follower, "nft", "delete table inet partition")
        result = response.result()

    assert not result.get("synchronized"), "synchronized=true, but host-1 has not got the suspension"


def test_lagging_follower_waits_for_the_new_host_of_a_deleted_vm(cluster):
    assert TcpServer(cluster).open_pairs("vm-1")  # A disconnected host without a lease is not awaited.
    index = 1 if cluster.get_json("status")["leader"] == "controller-2" else 2
    follower, api = f"controller-{index}", ApiSession(cluster, server_index=index)
    vm = {"name": "job", "gateway": "shop", "host": "host-0", "address": "10.0.0.9"}
    assert apply_with_wait(cluster, {"vms": [vm]}, timeout="60s")
    wait_until(lambda: api.send_request("GET", "/v1/vms/job", None, None).get("name") == "job", timeout=60)
    # The follower misses the move during the pause, and cannot read it from the store afterwards.
    cluster.run_in(follower, "nft", "-f", "-", input=DROP_STORE_TRAFFIC)
    cluster.run_cli("dev", "pause", follower)
    time.sleep(3)
    manifest = json.dumps({"vms": [{**vm, "host": "host-1"}]})
    wait_until(lambda: cluster.run_cli("apply", "-f", "-", "--yes", "--wait", input=manifest,
                                       check=False).returncode == 0, timeout=60)
    cluster.run_in("host-1", "nft", "-f", "-", input=DROP_CONTROLLER_SESSIONS)
    time.sleep(1)
    api = ApiSession(cluster, server_index=index)
    cluster.run_cli("dev", "resume", follower)
    time.sleep(0.5)  # A follower that lags for longer refuses writes.

    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        response = executor.submit(api.send_request, "DELETE", "/v1/vms/job?wait=3s", None, None)
        time.sleep(0.1)
        cluster.run_in(follower, "nft", "delete table inet partition")
        result = response.result()

    assert not result.get("synchronized"), "synchronized=true, but host-1 has not got the deletion"
