"""A loaded cluster of release 0.1.0 upgrades node by node, and keeps its flows."""

import pathlib
import shutil

from datagram_flows import DatagramFlow, repeat_in_background
from dev_cluster import wait_until
from flow_region import declare_gateway, declare_vm, list_leases, reload_agent, wait_until_connected, wait_until_healthy
from released_programs import PROGRAM_NAMES, build_released_programs
from repository import BINARY_DIRECTORY, BLOCKNAT
from socket_load import Load
from tcp_pairs import TcpServer, assert_connected

# `first` and `second` share their blocks in 0.1.0.
VMS = [declare_vm("first", "shop"), declare_vm("second", "shop", address="10.0.0.6"),
       declare_vm("remote", "shop", "host-1", "10.0.0.7"), declare_vm("blog", "blog")]
VM_NAMES = [vm["name"] for vm in VMS]


def install_programs(source_directory, installation_directory):
    """Replaces the daemons' files, as a package manager does while they run."""
    for name in PROGRAM_NAMES:
        (installation_directory / name).unlink(missing_ok=True)
        (installation_directory / name).symlink_to(source_directory / name)


def upgrade_node(cluster, node_name):
    if node_name.startswith("host"):
        reload_agent(cluster, node_name)
    else:
        is_border = node_name.startswith("border")
        if is_border:
            cluster.run_cli("border", "drain", node_name, "--wait")
        cluster.run_cli("dev", "kill", node_name)
        cluster.run_cli("dev", "start", node_name)
        if is_border:
            cluster.run_cli("border", "undrain", node_name, "--wait")
        else:
            cluster.wait_for_listener(node_name, cluster.get_nodes()[node_name]["metrics"].split(":")[1])
            wait_until(lambda: cluster.get_metric(node_name, "blocknat_store_member_voting"), 60, "the store member")
    wait_until_healthy(cluster)


def get_program_directory(cluster, node_name):
    return pathlib.Path(f"/proc/{cluster.get_nodes()[node_name]['pid']}/exe").resolve().parent


def test_loaded_cluster_of_the_first_release_upgrades_node_by_node(start_region, tmp_path):
    released_directory = build_released_programs("0.1.0")
    install_programs(released_directory, tmp_path)
    cluster = start_region([declare_gateway(name, index, min_ports_per_vm=1024, reuse_delay="2s", udp_timeout="4s",
                                            icmp_timeout="4s") for index, name in enumerate(["shop", "blog"], 1)],
                           VMS, controller_count=3, program=shutil.copy(BLOCKNAT, tmp_path))
    node_names = sorted(cluster.get_nodes(), key=lambda name: ("cbh".index(name[0]), name))
    server, pairs = TcpServer(cluster), []
    datagram_flows = [DatagramFlow(cluster, name) for name in VM_NAMES]
    loads = [Load(cluster, name, protocol, 50) for name in VM_NAMES for protocol in ("tcp", "udp")]
    install_programs(BINARY_DIRECTORY, tmp_path)

    with repeat_in_background(lambda: [flow.send_both_ways() for flow in datagram_flows], 0.01):
        for node_name in node_names:
            pairs += [pair for name in VM_NAMES for pair in server.open_pairs(name, 5)]
            assert get_program_directory(cluster, node_name) == released_directory.resolve()
            upgrade_node(cluster, node_name)
            assert get_program_directory(cluster, node_name) != released_directory.resolve()
            for pair in pairs:
                assert_connected(pair[::-1])

    assert len(pairs) == 5 * len(VM_NAMES) * len(node_names), "a new connection was refused"
    assert [list(load.finish()) for load in loads] == [["completed"]] * len(loads)
    for flow in datagram_flows:
        flow.assert_no_loss()

    # The flows of the old release now survive a crash too, and its shared blocks return to the pool when they end.
    old_lease_ids = {lease["id"] for lease in list_leases(cluster, "shop") if lease["host"] == "host-0"
                     and lease["first_port"] <= datagram_flows[0].public_endpoint[1] <= lease["last_port"]}
    cluster.run_cli("dev", "kill", "host-0")
    cluster.run_cli("dev", "start", "host-0")
    wait_until_connected(cluster, "first")
    for pair in pairs:
        assert_connected(pair[::-1])
        for end in pair:
            end.close()
    assert old_lease_ids
    wait_until(lambda: old_lease_ids.isdisjoint(lease["id"] for lease in list_leases(cluster, "shop")), 60,
               "the release of a shared block")
