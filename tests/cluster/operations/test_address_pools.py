"""A gateway follows its demand within its range, on both packet paths."""

import json
import resource
import socket
import struct

from api_session import ApiSession
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug
from tcp_pairs import TcpServer, assert_connected

FLOOR_PORT_COUNT = 1024
# Their floors take 39 of an address's 63 blocks, so that 4 more pass the threshold of 2/3.
IDLE_VM_COUNT = 39


def test_gateway_grows_without_a_refusal_and_returns_the_address(create_cluster, packet_path_arguments, tmp_path):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    region = {
        "address_pools": [{"name": "public", "prefixes": ["203.0.113.8/31"]}],
        "gateways": [{"name": "shop", "address_pool": "public", "address_count": "1-2", "block_size": 1024,
                      "min_ports_per_vm": FLOOR_PORT_COUNT, "reuse_delay": "500ms"}],
        "vms": [{"name": "vm-0", "gateway": "shop", "host": "host-0", "address": "10.0.0.5"}]}
    (tmp_path / "region.json").write_text(json.dumps(region))
    cluster = create_cluster().start("--controllers=1", "--borders=1", "--hosts=1", "-f", tmp_path / "region.json",
                                     *packet_path_arguments)
    api, server = ApiSession(cluster), TcpServer(cluster)
    [first_pair] = server.open_pairs("vm-0")
    idle_names = [f"idle-{index}" for index in range(IDLE_VM_COUNT)]
    api.send_request("POST", "/v1/apply", {"hosts": [{"name": "idle", "underlay": "10.9.9.9"}], "vms": [
        {"name": name, "gateway": "shop", "host": "idle", "address": "10.0.0.6"} for name in idle_names]})
    assert api.get("/v1/gateways/shop")["addresses"] == ["203.0.113.8"]

    pairs = server.open_pairs("vm-0", 3 * FLOOR_PORT_COUNT)

    assert len(pairs) == 3 * FLOOR_PORT_COUNT
    wait_until(lambda: api.get("/v1/gateways/shop")["addresses"] == ["203.0.113.8", "203.0.113.9"])
    assert api.get("/v1/address_pools")["address_pools"][0]["status"] == {"addresses": 2, "free_addresses": 0}
    assert cluster.get_json("apply", "-f", tmp_path / "region.json")["updated"] == 0
    orchestrator = ApiSession(cluster, "orchestrator")
    orchestrator.send_request("PUT", "/v1/gateways/blog", {"address_pool": "public"}, 409)
    orchestrator.send_request("PUT", "/v1/address_pools/public", {"prefixes": ["203.0.113.0/24"]}, 403)
    ApiSession(cluster, "tenant", "shop").send_request("GET", "/v1/address_pools/public", expected_status=404)

    for pair in pairs:
        pair[0].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        for connection in pair:
            connection.close()
    cluster.run_cli("delete", "vms", *idle_names)
    wait_until(lambda: api.get("/v1/gateways/shop")["addresses"] == ["203.0.113.8"], 90)

    assert_connected(first_pair)
    assert cluster.get_metric("controller-0", "blocknat_address_pool_free_addresses") == 1
    drain_path = "/v1/addresses/203.0.113.8/drain?dry_run=true"
    [warning] = [text for text in api.send_request("POST", drain_path)["warnings"] if "reuse_delay" not in text]
    assert "may give it to any gateway" in warning
    orchestrator.send_request("PUT", "/v1/gateways/blog", {"address_pool": "public"})
    cluster.run_cli("apply", "--wait", "--yes", "-f", "-",
                    input=json.dumps({"vms": [{**region["vms"][0], "gateway": "blog"}]}))
    [pair] = wait_until(lambda: server.open_pairs("vm-0"))
    assert pair[1].getpeername()[0] == "203.0.113.9"
    assert_connected(pair)


@mark_known_bug("N554", "a pool does not record that an operator has drained an address")
def test_drained_address_does_not_return_to_its_gateway(shared_cluster):
    api, path = ApiSession(shared_cluster), "/v1/gateways/retiring"
    api.send_request("PUT", "/v1/address_pools/retiring", {"prefixes": ["203.0.113.232/31"]})
    api.send_request("PUT", path, {"address_pool": "retiring"})
    [address] = api.get(path)["addresses"]
    shared_cluster.run_cli("address", "drain", address, "--deadline=1s")
    wait_until(lambda: (addresses := api.get(path)["addresses"]) and address not in addresses, 60)

    shared_cluster.run_cli("patch", "gateway", "retiring", "-p", "address_count: 2", check=False)

    assert_fixed(address not in api.get(path)["addresses"], f"the gateway has {address} again")
