"""A UDP peer that never pauses for udp_timeout plus reuse_delay reaches no other VM (S10, S11)."""

import itertools
import json
import socket
import time

from datagram_flows import open_udp_socket, receive_until_idle, repeat_in_background, send_from_ports
from dev_cluster import wait_until
from flow_region import PORTS_PER_ADDRESS, declare_gateway, declare_vm, get_usage, list_leases
from tcp_pairs import SERVER_ADDRESS

# The peer's period is above reuse_delay, and 4 s below udp_timeout plus reuse_delay.
PERIOD = 4
GATEWAY = declare_gateway("shop", block_size=1024, udp_timeout="7s", icmp_timeout="1s", reuse_delay="1s")
VMS = [declare_vm("old", "shop"), declare_vm("new", "shop", "host-1")]
SUBSCRIPTION_COUNT = 200


class PeriodicPeer:
    """A server that sends to the flows of the VM `old`."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.server = open_udp_socket(cluster, "internet", SERVER_ADDRESS)
        self.private_ports = itertools.cycle(range(2000, 60000))
        self.round_count = 0
        self.subscribers = self.open_flows("old", SUBSCRIPTION_COUNT)
        assert len(self.subscribers) == SUBSCRIPTION_COUNT

    def open_flows(self, vm_name, flow_count):
        send_from_ports(self.cluster, vm_name, itertools.islice(self.private_ports, flow_count),
                        self.server.getsockname())
        return {sender for _, sender in receive_until_idle(self.server, 0.6)}

    def send_round(self):
        for endpoint in self.subscribers:
            self.server.sendto(b"notification", endpoint)
        self.round_count += 1

    def wait_for_rounds(self, round_count):
        expected_count = self.round_count + round_count
        wait_until(lambda: self.round_count >= expected_count, 60, f"round_count={expected_count}")

    def list_subscribed_leases(self):
        return [lease for lease in list_leases(self.cluster, "shop")
                if any(lease["first_port"] <= port <= lease["last_port"] for _, port in self.subscribers)]


def test_periodic_peer_keeps_the_block_of_a_deleted_vm(start_region):
    cluster = start_region([GATEWAY], VMS)
    peer = PeriodicPeer(cluster)
    lease_ids = {lease["id"] for lease in peer.list_subscribed_leases()}

    with repeat_in_background(peer.send_round, PERIOD):
        cluster.apply_manifest(delete=[dict(kind="vm", name="old")])
        peer.wait_for_rounds(4)
        assert {lease["id"] for lease in peer.list_subscribed_leases()} == lease_ids
    wait_until(lambda: not peer.list_subscribed_leases(), 60, "the release after the peer has stopped")


def test_periodic_peer_of_a_rebooted_host_reaches_no_other_vm(start_region):
    cluster = start_region([GATEWAY], VMS)
    peer = PeriodicPeer(cluster)
    subscribed_blocks = {port // GATEWAY["block_size"] for _, port in peer.subscribers}
    cluster.run_cli("dev", "power-off", "host-0")
    cluster.run_cli("delete", "vm", "old", "--yes")  # --wait would wait for the host's fence.
    cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: not peer.list_subscribed_leases(), 60, "the revocation")
    capture = cluster.create_socket("new", socket.SOCK_RAW, socket.IPPROTO_UDP)
    new_endpoints = set()

    def count_flows_in_subscribed_blocks():
        # UDP reaches a VM's last blocks only with flows on half of its ports.
        new_endpoints.update(peer.open_flows("new", 40000))
        return sum(port // GATEWAY["block_size"] in subscribed_blocks for _, port in new_endpoints)

    # The grant follows a round, so a probation of reuse_delay would end before the next one.
    with repeat_in_background(peer.send_round, PERIOD):
        peer.wait_for_rounds(3)
        cluster.apply_manifest(gateways=[GATEWAY | dict(min_ports_per_vm=PORTS_PER_ADDRESS)])
        wait_until(lambda: count_flows_in_subscribed_blocks() >= 20, 120, "flows of new in the revoked blocks")
        peer.wait_for_rounds(1)

    assert not new_endpoints & peer.subscribers
    assert next(receive_until_idle(capture), None) is None


def test_restore_keeps_a_udp_timeout_that_was_raised_after_the_backup(start_region, tmp_path):
    gateway = GATEWAY | dict(udp_timeout="1s")
    cluster = start_region([gateway], VMS)
    cluster.run_cli("backup", "save", tmp_path / "region.backup")
    cluster.apply_manifest(gateways=[gateway | dict(udp_timeout="1h")])
    peer = PeriodicPeer(cluster)
    old_lease_id = max(lease["id"] for lease in list_leases(cluster, "shop"))

    cluster.run_cli("backup", "restore", tmp_path / "region.backup", "--yes")

    def has_new_lease():
        result = cluster.run_cli("get", "leases", "--host", "host-1", "-o", "json", check=False)
        leases = json.loads(result.stdout)["leases"] if result.returncode == 0 else []
        return any(lease["id"] > old_lease_id for lease in leases)

    wait_until(has_new_lease, 60, "a lease after the restore")
    time.sleep(5)  # Over twice the probation that the backup's timeouts require.
    assert peer.open_flows("new", 100) == set()
    assert get_usage(cluster, "new")["refusals"]["block_probation"] > 0
