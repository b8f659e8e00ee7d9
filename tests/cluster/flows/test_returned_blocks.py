"""A block returns to its VM, after the rollback of an address removal or the reboot of a host."""

import json
import socket
import time

from attachments import UdpFlow
from datagram_flows import SO_RCVBUFFORCE, open_udp_socket, receive_until_idle, send_from_ports
from dev_cluster import wait_until
from flow_region import PORTS_PER_ADDRESS, declare_gateway, declare_vm, list_leases
from tcp_pairs import SERVER_ADDRESS, TcpServer

BLOCK_SIZE = 1024


def wait_for_flow(cluster, vm_name, public_address):
    """Returns a new flow of the VM on `public_address`."""
    def try_flow():
        flow = UdpFlow(cluster, open_udp_socket(cluster, vm_name))
        return flow.passes_request(1) and flow.public_endpoint[0] == public_address and flow

    return wait_until(try_flow, 40, f"a flow of {vm_name} on {public_address}")


def list_lease_ids(cluster, host_name):
    return {lease["id"] for lease in list_leases(cluster, "shop") if lease["host"] == host_name}


def test_vm_uses_its_block_again_after_the_rollback_of_an_address_removal(start_region):
    gateway = declare_gateway("shop", udp_timeout="10m")
    cluster = start_region([gateway], [declare_vm("web", "shop")])
    wait_for_flow(cluster, "web", "203.0.113.1")
    old_lease_ids = list_lease_ids(cluster, "host-0")
    cluster.apply_manifest(gateways=[{**gateway, "addresses": ["203.0.113.9"]}])
    wait_for_flow(cluster, "web", "203.0.113.9")

    cluster.apply_manifest(gateways=[gateway])

    wait_until(wait_for_flow(cluster, "web", "203.0.113.1").passes_both, description="a reply")
    assert old_lease_ids & list_lease_ids(cluster, "host-0")


def test_next_guest_gets_no_tuple_of_the_previous_guest_after_a_reboot_in_a_full_pool(create_cluster, tmp_path):
    gateway = declare_gateway("shop", block_size=BLOCK_SIZE, min_ports_per_vm=BLOCK_SIZE, udp_timeout="10m",
                              reuse_delay="10m")
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text(json.dumps(dict(gateways=[gateway], vms=[declare_vm("web", "shop")])))
    cluster = create_cluster().start("--hosts", 2, "--borders", 1, "--controllers", 1, "-f", manifest_path)
    block_count = PORTS_PER_ADDRESS // BLOCK_SIZE
    # The dev cluster creates no guest for a bn- interface.
    idle_vms = [{**declare_vm(f"idle-{index}", "shop", "host-1", f"10.0.1.{index}"), "interface": f"bn-{index}"}
                for index in range(1, block_count)]
    cluster.run_cli("apply", "--yes", "-f", "-", input=json.dumps(dict(vms=idle_vms)))
    wait_until(lambda: len(list_lease_ids(cluster, "host-1")) == len(idle_vms), 60, "a floor for each idle VM")
    old_flow = wait_for_flow(cluster, "web", "203.0.113.1")
    old_lease_ids = list_lease_ids(cluster, "host-0")

    cluster.run_cli("dev", "power-off", "host-0")
    route = json.loads(cluster.run_in("web", "ip", "-json", "route", "get", SERVER_ADDRESS).stdout)[0]
    cluster.run_in("web", "ip", "link", "set", route["dev"], "address", "02:00:00:00:00:77")
    cluster.run_cli("dev", "start", "host-0")
    wait_until(lambda: list_lease_ids(cluster, "host-0") - old_lease_ids, 90, "the reissued block")
    wait_until(lambda: TcpServer(cluster).open_pairs("web"), 60, "a TCP connection on that block")

    old_flow.server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    endpoints = set()
    deadline = time.monotonic() + 30
    while old_flow.public_endpoint not in endpoints and time.monotonic() < deadline:
        send_from_ports(cluster, "web", range(2000, 2000 + BLOCK_SIZE), old_flow.server.getsockname())
        endpoints.update(sender for payload, sender in receive_until_idle(old_flow.server) if payload == b"request")
    assert old_flow.public_endpoint not in endpoints, f"the next guest has {old_flow.public_endpoint}"
