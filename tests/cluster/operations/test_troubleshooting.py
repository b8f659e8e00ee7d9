"""diagnose, flows, top and lookup, each on the problem that it is meant to explain."""

import re
import time

import pytest

from api_session import ApiSession
from dev_cluster import wait_until
from tcp_pairs import TcpServer, format_endpoint


def list_finding_codes(cluster, vm_name):
    return {finding["code"] for finding in cluster.get_json("diagnose", "vm", vm_name)["findings"]}


def test_port_limit_is_explained(cluster):
    api = ApiSession(cluster, server_index=1)
    api.update_resource("/v1/gateways/shop", min_ports_per_vm=10, max_ports_per_vm=10)
    server = TcpServer(cluster)
    pairs = server.open_pairs("vm-0", 11)
    neighbor_pairs = server.open_pairs("vm-1", 2)
    assert (len(pairs), len(neighbor_pairs)) == (10, 2)

    flows = api.get("/v1/flows?vm=vm-0")["flows"]
    assert {(flow["private"], flow["public"]) for flow in flows} == {
        (format_endpoint(client.getsockname()), format_endpoint(peer.getpeername())) for client, peer in pairs}
    assert api.get("/v1/flows?limit=11")["truncated"]
    top = api.get("/v1/top")
    assert [(vm["name"], vm["live_flows"], vm["refused"]) for vm in top["vms"]] == [("vm-0", 10, 1), ("vm-1", 2, 0)]
    assert top["destinations"][0] == {"vm": "vm-0", "protocol": "tcp", "destination": server.endpoint, "ports": 10}
    assert "Raise max_ports_per_vm on gateway shop" in cluster.run_cli("diagnose", "vm", "vm-0").stdout
    assert list_finding_codes(cluster, "vm-0") == {"vm_port_limit"}
    assert list_finding_codes(cluster, "vm-1") == set()

    for client, peer in pairs:
        client.close()
        peer.close()
    wait_until(lambda: api.get("/v1/top?vm=vm-0")["vms"][0]["live_flows"] == 0)
    # The closed connections take no port from the VM, so they explain no refusal.
    assert list_finding_codes(cluster, "vm-0") == {"vm_port_limit"}
    assert len(server.open_pairs("vm-0", 10)) == 10


def test_idle_expiry_and_an_empty_pool_are_explained(cluster):
    api = ApiSession(cluster)
    server = TcpServer(cluster)
    api.update_resource("/v1/gateways/shop", tcp_established_timeout="1s")
    [pair] = server.open_pairs("vm-0")
    with pytest.raises(ConnectionResetError):
        pair[0].recv(1)
    assert list_finding_codes(cluster, "vm-0") == {"idle_expiry"}

    api.update_resource("/v1/gateways/blog", addresses=[])
    assert server.open_pairs("vm-2") == []
    assert "no_address" in list_finding_codes(cluster, "vm-2")


def test_dead_host_and_dead_control_plane_are_explained(cluster):
    cluster.run_cli("dev", "pause", "host-1")
    assert list_finding_codes(cluster, "vm-1") == {"host_unreachable"}
    for name in ("controller-0", "controller-1"):
        cluster.run_cli("dev", "kill", name)
    wait_until(lambda: "control_plane_down" in list_finding_codes(cluster, "vm-0"))
    assert "may be out of date" in cluster.run_cli("get", "vms").stderr
    cluster.run_cli("dev", "kill", "controller-2")
    assert "the control plane is down" in cluster.run_cli("diagnose", "vm", "vm-0", check=False).stderr


def test_lookup_names_a_deleted_vm_after_a_restart(cluster):
    ApiSession(cluster).update_resource("/v1/gateways/shop", reuse_delay="100ms")
    [pair] = TcpServer(cluster).open_pairs("vm-0")
    lookup = ["lookup", format_endpoint(pair[1].getpeername())]
    at_connection_time = ["--at", time.time(), "--tolerance", "0s"]
    cluster.run_cli("delete", "vm", "vm-0")
    wait_until(lambda: not cluster.get_json(*lookup)["leases"], timeout=40)
    for action in ("kill", "start"):
        for index in range(3):
            cluster.run_cli("dev", action, f"controller-{index}")
    wait_until(lambda: "healthy" in cluster.run_cli("status", check=False).stdout)

    result = cluster.get_json(*lookup, *at_connection_time)
    [lease] = result["leases"]
    assert (result["complete"], lease["tenant"], lease["host"]) == (True, "acme", "host-0")
    assert [(vm["name"], vm["deleted"]) for vm in lease["candidate_vms"]] == [("vm-0", True)]
    assert "has a gap from the beginning" in cluster.run_cli(*lookup, "--at", "1h").stdout

    address = lookup[1].partition(":")[0]
    result = cluster.get_json("lookup", address, "--from", at_connection_time[1])
    [holder] = [holder for holder in result["holders"] if holder["vm"]["name"] == "vm-0"]
    assert (result["complete"], holder["tenant"], holder["vm"]["deleted"]) == (True, "acme", True)
    assert holder["first_held_at"] == result["from"] < holder["last_held_at"] < result["to"]
    assert re.search(r"acme +shop +host-0 +vm-0 .* yes", cluster.run_cli("lookup", address).stdout)
    assert "vm-0" not in cluster.run_cli("lookup", address, "--from", "0s").stdout
    assert "No port of the address" in cluster.run_cli("lookup", "192.0.2.1", "--from", "0s").stdout
    for arguments, cause in [([address, "--from", "1h", "--to", "2h"], "is after to="),
                             ([address, "--from", "2999-01-01T00:00:00Z"], "is in the future"),
                             ([address, "--to", "noon"], "to: "), (["203.0.113.0/24"], "address: "),
                             ([address, "--at", "1h"], "--at: needs ADDRESS:PORT"),
                             ([f"{address}:2000", "--from", "1h"], "--from: needs an address without a port")]:
        rejection = cluster.run_cli("lookup", *arguments, check=False)
        assert rejection.returncode != 0 and cause in rejection.stderr


def test_flows_to_a_destination_are_found_among_more_than_the_limit(cluster):
    busy_server, server = TcpServer(cluster), TcpServer(cluster)
    pairs = [busy_server.open_pairs("vm-0", 50), server.open_pairs("vm-0"), server.open_pairs("vm-2")]
    assert list(map(len, pairs)) == [50, 1, 1]
    address, port = server.endpoint.split(":")

    def list_flows(destination, limit=2):
        return cluster.get_json("flows", "--destination", destination, "--limit", limit)

    for destination in server.endpoint, f":{port}", f"{address.rpartition('.')[0]}.0/24:{port}-{port}":
        result = list_flows(destination)
        assert sorted((flow["vm"], flow["destination"]) for flow in result["flows"]) == [
            ("vm-0", server.endpoint), ("vm-2", server.endpoint)]
        assert not result["truncated"]
    assert len(list_flows(address, 100)["flows"]) == 52
    assert list_flows(address)["warnings"][0].startswith("showing 2 of 52 flows")
    assert list_flows("192.0.2.0/24") == {"flows": [], "truncated": False, "warnings": []}
    for destination, cause in [(":0", "expected a port"), (f"{address}:", "expected a port"),
                               ("example.com", "example.com"), ("192.0.2.1/24", "192.0.2.1/24")]:
        rejection = cluster.run_cli("flows", "--destination", destination, check=False)
        assert rejection.returncode != 0 and "destination: " in rejection.stderr and cause in rejection.stderr


def test_flows_to_a_destination_are_reported_as_incomplete_while_a_host_is_paused(cluster):
    cluster.run_cli("dev", "pause", "host-0")

    def list_flows():
        result = cluster.get_json("flows", "--destination", "192.0.2.0/24")
        return result if result["truncated"] else None

    result = wait_until(list_flows)

    assert result["flows"] == []
    [host_warning, answer_warning] = result["warnings"]
    assert "host-0" in host_warning
    assert answer_warning.startswith("the answer is incomplete: ")
