"""A loaded cluster of the previous release upgrades node by node, and keeps its flows."""

import json
import os
import pathlib
import shutil
import signal

import pytest

from datagram_flows import DatagramFlow, expect_no_loss
from dev_cluster import wait_until
from flow_region import (declare_gateway, declare_vm, declare_vms, reload_agent, wait_until_connected,
                         wait_until_healthy)
from released_programs import PROGRAM_NAMES, build_released_programs
from repository import BINARY_DIRECTORY, BLOCKNAT
from socket_load import Load
from tcp_pairs import TcpServer, assert_connected

VMS = [*declare_vms(["first", "second"], "shop"), declare_vm("remote", "shop", "host-1", "10.0.0.7"),
       declare_vm("blog", "blog")]
VM_NAMES = ["first", "second", "remote", "blog"]
GATEWAYS = [declare_gateway("shop", 1, min_ports_per_vm=4096), declare_gateway("blog", 2, min_ports_per_vm=4096)]


def install_programs(source_directory, installation_directory):
    """Replaces the daemons' files, as a package manager does while they run."""
    for name in PROGRAM_NAMES:
        (installation_directory / name).unlink(missing_ok=True)
        (installation_directory / name).symlink_to(source_directory / name)


def restart_daemon(cluster, node_name):
    os.kill(cluster.get_nodes()[node_name]["pid"], signal.SIGTERM)
    wait_until(lambda: cluster.get_nodes()[node_name]["state"] == "stopped")
    cluster.run_cli("dev", "start", node_name)
    cluster.wait_for_listener(node_name, cluster.get_nodes()[node_name]["metrics"].split(":")[1])


def upgrade_border(cluster, node_name, datagram_flows):
    """P4 allows a border's restart to lose packets, but no flow."""
    loads = [Load(cluster, name, "tcp", 50) for name in VM_NAMES]
    restart_daemon(cluster, node_name)
    wait_until_healthy(cluster)
    assert [list(load.finish()) for load in loads] == [["completed"]] * len(loads)
    for flow in datagram_flows:
        flow.assert_connected()


def upgrade_controller(cluster, node_name, datagram_flows):
    with expect_no_loss(cluster, VM_NAMES, datagram_flows, rate=50):
        restart_daemon(cluster, node_name)
        wait_until(lambda: cluster.get_metric(node_name, "blocknat_store_member_voting"), 60, "the store member")
        wait_until_healthy(cluster)


def upgrade_agent(cluster, node_name, datagram_flows):
    with expect_no_loss(cluster, VM_NAMES, datagram_flows, rate=50):
        reload_agent(cluster, node_name)
        wait_until_healthy(cluster)


UPGRADE_STEPS = {"controller": upgrade_controller, "border": upgrade_border, "host": upgrade_agent}


def get_program_directory(cluster, node_name):
    return pathlib.Path(f"/proc/{cluster.get_nodes()[node_name]['pid']}/exe").resolve().parent


def start_release(start_region, installation_directory):
    install_programs(build_released_programs(), installation_directory)
    return start_region(GATEWAYS, VMS, controller_count=3, program=shutil.copy(BLOCKNAT, installation_directory))


def declare_guest_ids(cluster):
    """Returns False while a node lacks the feature."""
    manifest = json.dumps({"vms": [{**vm, "guest_id": vm["name"]} for vm in VMS]})
    result = cluster.run_cli("apply", "--wait", "-f", "-", input=manifest, check=False)
    assert result.returncode == 0 or "guest_id" in result.stderr, result.stderr
    return result.returncode == 0


def declare_mapping(cluster):
    """Returns False while a node lacks the feature."""
    manifest = json.dumps({"gateways": [{**GATEWAYS[0], "mapping": "endpoint_independent"}]})
    result = cluster.run_cli("apply", "-f", "-", "--dry-run", input=manifest, check=False)
    assert result.returncode == 0 or "mapping" in result.stderr, result.stderr
    return result.returncode == 0


def deny_mail(cluster):
    """Returns False while a node lacks the feature."""
    manifest = json.dumps({"settings": {"denied_destinations": [{"ports": 25}]}})
    result = cluster.run_cli("apply", "-f", "-", "--dry-run", input=manifest, check=False)
    assert result.returncode == 0 or "denied_destinations" in result.stderr, result.stderr
    return result.returncode == 0


def reserve_address(cluster):
    """Returns False while a node lacks the feature."""
    manifest = json.dumps({"gateways": [{
        "name": "partner", "addresses": ["203.0.113.8/31"],
        "source_rules": [{"addresses": ["203.0.113.9"], "destinations": [{"ports": 443}]}]}]})
    result = cluster.run_cli("apply", "-f", "-", "--dry-run", input=manifest, check=False)
    assert result.returncode == 0 or "source_rules" in result.stderr, result.stderr
    return result.returncode == 0


@pytest.mark.parametrize("order", ["controller-host-border", "controller-border-host"])
def test_loaded_cluster_of_the_previous_release_upgrades_node_by_node(start_region, tmp_path, order):
    cluster = start_release(start_region, tmp_path)
    server, pairs = TcpServer(cluster), []
    released_directory = build_released_programs()
    node_names = [name for kind in order.split("-") for name in cluster.get_nodes() if name.startswith(kind)]
    datagram_flows = [DatagramFlow(cluster, name) for name in VM_NAMES]
    install_programs(BINARY_DIRECTORY, tmp_path)

    for node_name in node_names:
        print("upgrading", node_name)
        pairs += [pair for name in VM_NAMES for pair in server.open_pairs(name, 5)]
        assert get_program_directory(cluster, node_name) == released_directory.resolve()
        # The feature does not concern the borders.
        if not all(name.startswith("border") for name in node_names[node_names.index(node_name):]):
            assert not declare_guest_ids(cluster)
            assert not declare_mapping(cluster)
        assert not deny_mail(cluster)
        assert not reserve_address(cluster)
        UPGRADE_STEPS[node_name.split("-")[0]](cluster, node_name, datagram_flows)
        assert get_program_directory(cluster, node_name) != released_directory.resolve()
        for pair in pairs:
            assert_connected(pair[::-1])
    assert len(pairs) == 5 * len(VM_NAMES) * len(node_names), "a new connection was refused"

    wait_until(lambda: declare_guest_ids(cluster) and deny_mail(cluster) and reserve_address(cluster))
    wait_until(lambda: declare_mapping(cluster))
    for pair in pairs:
        assert_connected(pair[::-1])


def test_agent_continues_the_flows_of_a_killed_agent_of_the_previous_release(start_region, tmp_path):
    cluster = start_release(start_region, tmp_path)
    server = TcpServer(cluster)
    pairs = [pair for name in VM_NAMES for pair in server.open_pairs(name, 5)]
    datagram_flows = [DatagramFlow(cluster, name) for name in VM_NAMES]
    install_programs(BINARY_DIRECTORY, tmp_path)

    cluster.run_cli("dev", "kill", "host-0")
    cluster.run_cli("dev", "start", "host-0")

    for name in VM_NAMES:
        wait_until_connected(cluster, name)
    assert get_program_directory(cluster, "host-0") == BINARY_DIRECTORY.resolve()
    assert len(pairs) == 5 * len(VM_NAMES)
    for pair in pairs:
        assert_connected(pair[::-1])
    for flow in datagram_flows:
        flow.assert_connected()
