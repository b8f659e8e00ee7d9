"""Fixtures for tests on a cluster in network namespaces."""

import contextlib

import pytest

from dev_cluster import DevCluster, can_create_namespaces


@contextlib.contextmanager
def manage_cluster(tmp_path_factory):
    """Yields a DevCluster that is not started yet, and stops it afterwards."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    managed = DevCluster(tmp_path_factory.mktemp("dev"))
    try:
        yield managed
    finally:
        managed.print_logs()
        managed.stop()


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that returns a new DevCluster: create_cluster().start("--borders", 2)."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(manage_cluster(tmp_path_factory))


@pytest.fixture(scope="module")
def create_module_cluster(tmp_path_factory):
    """Like create_cluster, for a cluster that the tests of a module share."""
    with contextlib.ExitStack() as stack:
        yield lambda: stack.enter_context(manage_cluster(tmp_path_factory))


@pytest.fixture
def cluster(create_cluster):
    """The default region, for one test."""
    return create_cluster().start()


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    """The default region, for the tests of a module that inject no fault."""
    with manage_cluster(tmp_path_factory) as managed:
        yield managed.start()
