"""Fixtures for tests that send packets from real kernel stacks and raw sockets."""

import pytest

from dev_cluster import DevCluster, can_create_namespaces
from endpoints import REGION_PATH, Endpoints


@pytest.fixture(scope="session")
def region_arguments(packet_path_arguments):
    """The `dev up` arguments for region.yaml. Every test runs on both packet paths."""
    return ("--hosts", 2, "--borders", 3, "-f", REGION_PATH, *packet_path_arguments)


@pytest.fixture(scope="session")
def packet_cluster(tmp_path_factory, region_arguments):
    """The cluster of region.yaml, for tests that inject no fault."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    started = DevCluster(tmp_path_factory.mktemp("dev")).start(*region_arguments)
    yield started
    started.stop()


@pytest.fixture
def endpoints(packet_cluster):
    with Endpoints(packet_cluster) as created:
        yield created


@pytest.fixture
def private_endpoints(create_cluster, region_arguments):
    """Endpoints on a cluster that the test may change or damage."""
    with Endpoints(create_cluster().start(*region_arguments)) as created:
        yield created
