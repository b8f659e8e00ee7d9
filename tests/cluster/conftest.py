"""Fixtures for tests on a cluster in network namespaces."""

import contextlib

import pytest

from dev_cluster import KERNEL_VERSION, DevCluster, can_create_namespaces


@contextlib.contextmanager
def manage_cluster(tmp_path_factory, **options):
    """Yields a DevCluster that is not started yet, and stops it afterwards."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires root")
    managed = DevCluster(tmp_path_factory.mktemp("dev"), **options)
    try:
        yield managed
    finally:
        managed.print_logs()
        managed.stop()


@pytest.fixture(scope="session", params=["on", "off"], ids=["kernel", "user-space"])
def fast_path_mode(request):
    """The value of --fast-path. A test that uses it runs on both packet paths."""
    if request.param == "on" and KERNEL_VERSION < (6, 1):
        pytest.skip("the fast path requires Linux 6.1")
    return request.param


@pytest.fixture(scope="session")
def packet_path_arguments(fast_path_mode):
    """The `dev up` arguments that select the packet path."""
    return tuple(f"--{daemon}-argument=--fast-path={fast_path_mode}" for daemon in ["agent", "border"])


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that returns a new DevCluster: create_cluster().start("--borders", 2)."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(manage_cluster(tmp_path_factory, **options))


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
