"""Source rules with real sockets on both packet paths: through changes, restarts, drains and a migration."""

import contextlib
import itertools
import socket

import pytest

from api_session import ApiSession
from attachments import UdpFlow
from dev_cluster import wait_until
from host_rules import assert_kernel_forwards
from migrating_guests import EchoFlow, GuestFlows
from tcp_pairs import SERVER_ADDRESS, TcpServer, assert_bulk_transfer_is_intact, assert_connected

GATEWAY_NUMBERS = itertools.count()
PARTNER = {"address": SERVER_ADDRESS}


class Gateway:
    """A new gateway with three addresses and one guest."""

    def __init__(self, region, **fields):
        number = next(GATEWAY_NUMBERS)
        self.name, self.cluster = f"partners{number}", region.cluster
        self.path = f"/v1/gateways/{self.name}"
        self.addresses = [f"203.0.113.{20 + 3 * number + index}" for index in range(3)]
        self.cluster.apply_manifest(gateways=[{"name": self.name, "addresses": self.addresses, **fields}])
        self.guest = region.add_guest(gateway=self.name, has_guest_id=True)

    def set_rules(self, *rules):
        """Each rule is a list of indexes into `addresses`, and a destination."""
        ApiSession(self.cluster, "orchestrator").send_request("PATCH", f"{self.path}?wait=20s", {"source_rules": [
            {"addresses": [self.addresses[index] for index in indexes], "destinations": [destination]}
            for indexes, destination in rules]})

    def try_connection(self, server):
        """Returns None after a refusal, and raises an exception after a timeout."""
        with contextlib.suppress(ConnectionRefusedError):
            client = self.guest.namespace.call(lambda: socket.create_connection(server.listener.getsockname(), 20))
            return client, server.listener.accept()[0]

    def open_pairs(self, server, count=1):
        """A busy machine may delay a grant until the connection is refused."""
        return [wait_until(lambda: self.try_connection(server), 60) for _ in range(count)]

    def open_direct_pair(self, server):
        """Returns a connection of a new VM on host-0 that is behind no switch."""
        name = f"{self.guest.name}-direct"
        self.cluster.apply_manifest(vms=[{"name": name, "gateway": self.name, "host": "host-0", "address": "10.0.0.6"}])
        flow = UdpFlow(self.cluster, self.cluster.create_socket(name, socket.SOCK_DGRAM))
        wait_until(flow.passes_both, 60)
        assert_kernel_forwards(self.cluster, flow)
        client = self.cluster.create_socket(name)
        client.connect(server.listener.getsockname())
        return client, server.listener.accept()[0]

    def list_sources(self, pairs):
        return {self.addresses.index(server_end.getpeername()[0]) for _, server_end in pairs}

    def assert_diagnosis(self, text):
        wait_until(lambda: text in self.cluster.run_cli("diagnose", "vm", self.guest.name, check=False).stdout, 60)


def match_server(server):
    return {"protocol": "tcp", "ports": server.listener.getsockname()[1]}


def test_each_destination_sees_its_rules_address_and_a_change_breaks_no_flow(region):
    gateway = Gateway(region)
    servers = [TcpServer(region.cluster) for _ in range(3)]
    earlier_flows = GuestFlows(gateway.guest)
    gateway.set_rules(([1], match_server(servers[1])), ([2], match_server(servers[2])))

    pairs = [gateway.open_pairs(server, 100) for server in servers]

    assert [gateway.list_sources(server_pairs) for server_pairs in pairs] == [{0}, {1}, {2}]
    assert_bulk_transfer_is_intact(pairs[1][0])
    status = ApiSession(region.cluster).get(gateway.path)["status"]
    assert [blocks["total"] for blocks in (status["blocks"], *status["source_rule_blocks"])] == [1008] * 3

    gateway.set_rules(([0], match_server(servers[1])), ([1], {"protocol": "udp"}))
    assert [gateway.list_sources(gateway.open_pairs(server, 10)) for server in servers] == [{2}, {0}, {2}]
    assert gateway.guest.open_udp_flow().public_endpoint[0] == gateway.addresses[1]
    gateway.set_rules()
    gateway.open_pairs(servers[1])
    earlier_flows.assert_kept()
    for pair in itertools.chain(*pairs):
        assert_connected(pair)


def test_rule_holds_through_a_crash_a_migration_and_a_reload(region):
    gateway, cluster = Gateway(region), region.cluster
    guest, server = gateway.guest, TcpServer(cluster)
    gateway.set_rules(([2], PARTNER))
    pairs = gateway.open_pairs(server)
    flows = GuestFlows(guest)

    def assert_rule_holds():
        flows.assert_kept()
        pairs.extend(gateway.open_pairs(server, 5))
        assert gateway.list_sources(pairs + flows.tcp_pairs) == {2}
        assert guest.open_udp_flow().public_endpoint[0] == EchoFlow(guest).public_endpoint[0] == gateway.addresses[2]

    # `guest` is behind a switch, so its replies stop 0.8 s after the agent does.
    direct_pair = gateway.open_direct_pair(server)
    assert gateway.list_sources([direct_pair]) == {2}
    assert [status["state"] for status in cluster.get_json("host", "reload", "host-0")] == ["succeeded"]
    assert_rule_holds()

    cluster.run_cli("dev", "kill", "host-0")
    try:
        if region.packet_path == "kernel":
            assert_connected(direct_pair)
            # The kernel program has free ports, but only on other addresses.
            wait_until(lambda: is_refused(guest, server), description="a refusal without the agent")
    finally:
        cluster.run_cli("dev", "start", "host-0")
    assert_rule_holds()
    if region.packet_path == "kernel":
        gateway.assert_diagnosis("needed an address of the source_rules")

    wait_until(lambda: cluster.get_json("get", "host", "host-0")["status"]["in_sync"], 60)
    guest.announce_host("host-1")
    guest.switch_host("host-1")
    guest.migrate("host-1", "--wait")
    assert_rule_holds()

    assert [status["state"] for status in cluster.get_json("host", "reload", "host-1")] == ["succeeded"]
    assert_rule_holds()


def is_refused(guest, server):
    """Returns False after a timeout. No connection may succeed."""
    with guest.create_socket() as client, pytest.raises((ConnectionRefusedError, TimeoutError)) as error:
        client.settimeout(0.5)
        client.connect(server.listener.getsockname())
    return error.type is ConnectionRefusedError


def test_rule_without_a_block_refuses_although_other_addresses_have_ports(region):
    cluster, server = region.cluster, TcpServer(region.cluster)
    owner, gateway = Gateway(region), Gateway(region)
    owner.set_rules(([0], PARTNER))
    owner.guest.open_udp_flow()  # Its hold keeps the address from the next gateway for three minutes.
    address = owner.addresses[0]
    cluster.apply_manifest(gateways=[
        {"name": owner.name, "addresses": owner.addresses[1:]},
        {"name": gateway.name, "addresses": [*gateway.addresses, address],
         "source_rules": [{"addresses": [address], "destinations": [match_server(server)]}]}])

    wait_until(lambda: is_refused(gateway.guest, server) and "source_rule_exhausted" in cluster.run_cli(
        "diagnose", "vm", gateway.guest.name, check=False).stdout, 60)

    gateway.assert_diagnosis("reserve for the destination had no block left")
    assert_connected(gateway.open_pairs(TcpServer(cluster))[0])
    wait_until(lambda: "PoolExhausted" in cluster.run_cli("status", check=False).stdout, 60)


def test_drain_moves_new_flows_within_the_rule_and_bad_changes_are_rejected(region):
    gateway, cluster = Gateway(region), region.cluster
    server, api = TcpServer(cluster), ApiSession(cluster)
    gateway.set_rules(([1], PARTNER))
    [pair] = gateway.open_pairs(server)
    declaration = api.get(gateway.path)

    assert "add another to the rule" in cluster.run_cli("address", "drain", gateway.addresses[1], check=False).stderr
    assert "is not among the gateway's addresses" in api.send_request(
        "PATCH", gateway.path, {"addresses": gateway.addresses[:1]}, 400)["error"]["message"]
    ApiSession(cluster, "tenant", gateway.name).send_request("PATCH", gateway.path, {"source_rules": None}, 403)
    assert api.get(gateway.path)["generation"] == declaration["generation"]

    gateway.set_rules(([1, 2], PARTNER))
    cluster.run_cli("address", "drain", gateway.addresses[1], "--yes")

    wait_until(lambda: gateway.list_sources(gateway.open_pairs(server)) == {2})
    assert_connected(pair)
