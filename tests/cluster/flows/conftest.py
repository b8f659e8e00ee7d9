"""Fixtures for the tests of port ownership and of the flow table's lifetime. Each runs on both packet paths."""

import json

import pytest

from flow_region import wait_for_floors
from socket_load import start_load_server

pytest.register_assert_rewrite("datagram_flows")


@pytest.fixture
def start_region(create_cluster, packet_path_arguments, tmp_path):
    """A function that starts a cluster with the given gateways and VMs, and waits until every VM has its floor."""
    def start(gateways, vms, controller_count=1, **cluster_options):
        manifest_path = tmp_path / "region.json"
        manifest_path.write_text(json.dumps(dict(gateways=gateways, vms=vms)))
        cluster = create_cluster(**cluster_options).start(
            "--hosts", len({vm["host"] for vm in vms}), "--borders", 2, "--controllers", controller_count,
            "-f", manifest_path, *packet_path_arguments)
        start_load_server(cluster)
        wait_for_floors(cluster, gateways, vms)
        return cluster

    return start
