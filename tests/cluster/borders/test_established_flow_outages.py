"""Long outages that an established flow must survive, because its hypervisor stays up (P4)."""

import contextlib
import socket
import time

import pytest

from border_checks import connect_nodes, has_condition
from dev_cluster import wait_until
from known_bugs import assert_fixed, mark_known_bug

CONTROLLERS = ["controller-0", "controller-1", "controller-2"]
BORDERS = ["border-0", "border-1", "border-2"]
PERMIT_DURATION = 30
HOST_TIMEOUT = 6


class EchoFlow:
    """One UDP flow of vm-0, which runs on host-0."""

    def __init__(self, cluster):
        self.server = cluster.create_socket("internet", socket.SOCK_DGRAM)
        self.server.bind(("198.51.100.1", 0))
        self.client = cluster.create_socket("vm-0", socket.SOCK_DGRAM)
        self.client.connect(self.server.getsockname())
        for endpoint in (self.server, self.client):
            endpoint.settimeout(0.2)
        self.public_endpoint = wait_until(self.exchange_datagram, description="a first reply")

    def exchange_datagram(self):
        """Returns the flow's public endpoint, or None if no reply arrives."""
        with contextlib.suppress(OSError):
            self.client.send(b"request")
            source = self.server.recvfrom(100)[1]
            self.server.sendto(b"reply", source)
            self.client.recv(100)
            return source
        return None

    def run_traffic(self, duration):
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self.exchange_datagram()
            time.sleep(0.05)

    def is_alive(self):
        return any(self.exchange_datagram() == self.public_endpoint for _ in range(20))


def wait_for_witnesses(cluster):
    wait_until(lambda: all(cluster.get_metric(name, "blocknat_border_witnesses") == 3 for name in BORDERS))


@mark_known_bug("O11", "a border without a quorum cannot know that it has every fence, so it forwards nothing")
@pytest.mark.parametrize("outage", ["lone_restart", "empty_disks", "no_quorum"])
def test_running_border_forwards_an_established_flow(cluster, outage):
    wait_for_witnesses(cluster)
    flow = EchoFlow(cluster)
    if outage == "no_quorum":
        cluster.run_cli("dev", "power-off", *CONTROLLERS, *BORDERS[1:], "host-1", "host-2")
    else:
        cluster.run_cli("dev", "power-off", *CONTROLLERS, *BORDERS)
    if outage == "empty_disks":
        cluster.run_cli("dev", "start", *BORDERS, "--disk", "empty")
    else:
        flow.run_traffic(PERMIT_DURATION + 4)
    if outage == "lone_restart":
        cluster.run_cli("dev", "start", "border-0")
    wait_until(lambda: flow.is_alive() or has_condition(cluster, "border-0", "catching_up"))

    assert_fixed(flow.is_alive(), "border-0 runs, and the flow gets no reply")


def count_leased_blocks(cluster):
    return cluster.run_cli("get", "leases", "--host", "host-0").stdout.count("leased")


def list_lease_owners(cluster):
    """The owner of a deleted VM's lease is an empty string."""
    leases = cluster.get_json("get", "leases", "--host", "host-0")["leases"]
    return {",".join(filter(None, lease["vms"])) for lease in leases if lease["state"] == "leased"}


@pytest.fixture
def kernel_flow(cluster):
    if not cluster.get_metric("host-0", "blocknat_fast_path_enabled"):
        pytest.skip("only the fast path forwards without the agent")
    cluster.apply_manifest(settings={"host_timeout": f"{HOST_TIMEOUT}s"})
    return EchoFlow(cluster)


def test_idle_flow_survives_a_pause_of_its_agent_beyond_host_timeout(cluster, kernel_flow):
    cluster.run_cli("dev", "pause", "host-0")
    time.sleep(2.5 * HOST_TIMEOUT)
    assert kernel_flow.is_alive()
    cluster.run_cli("dev", "resume", "host-0")
    kernel_flow.run_traffic(2)

    assert kernel_flow.is_alive()


@pytest.mark.parametrize("fault", ["partition", "vm_suspension", "vm_deletion"])
def test_host_with_a_dead_agent_keeps_its_leases_until_a_further_fault(cluster, kernel_flow, fault):
    cluster.run_cli("dev", "kill", "host-0")
    kernel_flow.run_traffic(2 * HOST_TIMEOUT)
    assert kernel_flow.is_alive() and count_leased_blocks(cluster) > 0

    if fault == "partition":
        connect_nodes(cluster, ["host-0"], "partition")
    elif fault == "vm_suspension":
        cluster.run_cli("vm", "suspend", "vm-0", "--yes")
    else:
        cluster.run_cli("delete", "vm", "vm-0", "--yes")

    # A deleted VM loses only its own leases.
    expected_owners = {"vm-2"} if fault == "vm_deletion" else set()
    wait_until(lambda: list_lease_owners(cluster) == expected_owners, timeout=60, description="the revocation")
    wait_until(lambda: not kernel_flow.is_alive(), description="the fence")
