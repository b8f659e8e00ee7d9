"""A VM whose floor is a slice of a block gets that floor, and can grow to its limit."""

import json
import time

import pytest

from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, declare_vms, wait_until_connected
from known_bugs import assert_fixed, mark_known_bug
from tcp_pairs import TcpServer

GRANT_TIMEOUT = 5


@pytest.fixture
def sliced_cluster(create_cluster, tmp_path):
    """A cluster with no VM. One address has 63 blocks of 1,024 ports."""
    manifest_path = tmp_path / "region.json"
    manifest_path.write_text('{"gateways": [{"name": "shop", "addresses": ["203.0.113.1"], "block_size": 1024}]}')
    return create_cluster().start("--hosts", 1, "--borders", 1, "--controllers", 1, "-f", manifest_path)


def declare_shop(**fields):
    return declare_gateway("shop", block_size=1024, reuse_delay="2s", udp_timeout="3s", icmp_timeout="3s", **fields)


def declare_idle_vms(count, host):
    return [declare_vm(f"idle-{index}", "shop", host, f"10.1.0.{index + 1}") | {
        "interface": f"udp:127.0.0.1:9000/{index}"} for index in range(count)]


def fill_pool(cluster, floor, local_vms):
    """Declares 252 VMs. Those on a host without an agent only reserve their floors."""
    cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=floor)])
    cluster.run_cli("apply", "--yes", "-f", "-", input=json.dumps(dict(
        hosts=[{"name": "far", "underlay": "10.250.0.1"}],
        vms=local_vms + declare_idle_vms(252 - len(local_vms), "far"))))
    wait_until_connected(cluster, local_vms[0]["name"])


def close_pairs(pairs):
    for pair in pairs:
        for end in pair:
            end.close()


def assert_opens_connections(cluster, vm_name, expected_count):
    server, pairs = TcpServer(cluster), []
    deadline = time.monotonic() + GRANT_TIMEOUT
    while len(pairs) < expected_count and time.monotonic() < deadline:
        pairs += server.open_pairs(vm_name, expected_count - len(pairs))
    close_pairs(pairs)
    assert_fixed(len(pairs) == expected_count, f"{vm_name} opened {len(pairs)} of {expected_count} connections")


def test_raised_floor_applies_to_a_vm_with_a_slice(sliced_cluster):
    fill_pool(sliced_cluster, 128, declare_vms([f"vm-{index}" for index in range(8)], "shop"))

    sliced_cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=256)])

    assert_opens_connections(sliced_cluster, "vm-0", 256)


@mark_known_bug("H05", "a VM that replaces a slice's owner gets no port in a full pool")
def test_vm_that_replaces_the_owner_of_a_slice_gets_its_floor(sliced_cluster):
    fill_pool(sliced_cluster, 256, declare_vms([f"vm-{index}" for index in range(4)], "shop"))

    sliced_cluster.apply_manifest(delete=[{"kind": "vm", "name": "vm-0"}])
    sliced_cluster.apply_manifest(vms=[declare_vm("web", "shop", address="10.0.0.98")])

    wait_until(lambda: sliced_cluster.run_in("web", "true", check=False).returncode == 0, description="the namespace")
    assert_opens_connections(sliced_cluster, "web", 256)


def test_pool_that_slices_fill_reports_a_vm_without_a_floor(sliced_cluster):
    fill_pool(sliced_cluster, 256, declare_vms([f"vm-{index}" for index in range(4)], "shop"))

    result = sliced_cluster.run_cli("apply", "--yes", "-f", "-", input=json.dumps(dict(
        delete=[{"kind": "vm", "name": "vm-0"}], vms=[declare_vm("web", "shop", address="10.0.0.98")])))

    assert "slices fill all 63 blocks" in result.stdout + result.stderr
    wait_until(lambda: "floor_reduced" in [finding["code"] for finding in sliced_cluster.get_json(
        "diagnose", "vm", "web")["findings"]], description="the finding")


def test_vm_with_a_slice_grows_to_its_port_limit(sliced_cluster):
    sliced_cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=128, max_ports_per_vm=1024)],
                                  vms=[declare_vm("web", "shop"), *declare_idle_vms(39, "host-0")])
    wait_until_connected(sliced_cluster, "web")

    assert_opens_connections(sliced_cluster, "web", 600)


def declare_leasing_vms(count):
    """The agent leases the floors of these VMs, and the development cluster creates no guest for them."""
    return [vm | {"interface": f"bn-{index}"} for index, vm in enumerate(declare_idle_vms(count, "host-0"))]


def list_leases(cluster):
    return cluster.get_json("get", "leases")["leases"]


def test_vm_added_to_a_pool_that_whole_blocks_fill_gets_a_slice(sliced_cluster):
    sliced_cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=1024)], vms=declare_leasing_vms(63))
    wait_until(lambda: len(list_leases(sliced_cluster)) == 63, description="a block for each VM")

    sliced_cluster.apply_manifest(vms=[declare_vm("web", "shop")])

    wait_until(lambda: len({name for lease in list_leases(sliced_cluster) for name in lease["vms"] if name}) == 64,
               description="a lease for each VM")
    wait_until_connected(sliced_cluster, "web")


def test_whole_blocks_replace_slices_once_addresses_are_added(sliced_cluster):
    sliced_cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=1024)], vms=declare_leasing_vms(120))
    wait_until(lambda: len(list_leases(sliced_cluster)) == 30, description="a quarter of a block for each VM")

    sliced_cluster.apply_manifest(
        gateways=[declare_shop(min_ports_per_vm=1024) | {"addresses": ["203.0.113.1", "203.0.113.2"]}])

    # The 126 blocks suffice only if the slices are released.
    expected_owners = sorted([vm["name"]] for vm in declare_leasing_vms(120))
    wait_until(lambda: sorted(lease["vms"] for lease in list_leases(sliced_cluster)) == expected_owners, timeout=90,
               description="one whole block for each VM")


@mark_known_bug("N235", "a new VM gets no port while every owner of a whole block has a flow")
def test_vm_added_to_a_pool_whose_owners_all_have_flows_gets_a_slice(sliced_cluster):
    names = [f"vm-{index}" for index in range(63)]
    sliced_cluster.apply_manifest(gateways=[declare_shop(min_ports_per_vm=1024)], vms=declare_vms(names, "shop"))
    server, pairs = TcpServer(sliced_cluster), []
    for name in names:
        wait_until_connected(sliced_cluster, name)
        pairs += server.open_pairs(name)
    assert len(pairs) == len(list_leases(sliced_cluster)) == 63

    sliced_cluster.apply_manifest(vms=[declare_vm("web", "shop", address="10.0.0.98")])

    wait_until(lambda: sliced_cluster.run_in("web", "true", check=False).returncode == 0, description="the namespace")
    try:
        assert_opens_connections(sliced_cluster, "web", 1)
    finally:
        close_pairs(pairs)


def test_slice_on_a_draining_address_takes_flows_while_the_other_address_is_full(sliced_cluster):
    gateway = declare_shop(min_ports_per_vm=256)
    sliced_cluster.apply_manifest(gateways=[gateway], vms=declare_leasing_vms(252))
    wait_until(lambda: len(list_leases(sliced_cluster)) == 63, description="a quarter of a block for each VM")
    sliced_cluster.apply_manifest(gateways=[gateway | {"addresses": ["203.0.113.1", "203.0.113.2"]}],
                                  vms=[declare_vm("web", "shop")])
    wait_until_connected(sliced_cluster, "web")

    sliced_cluster.run_cli("address", "drain", "203.0.113.2", "--wait")

    assert_opens_connections(sliced_cluster, "web", 1)
