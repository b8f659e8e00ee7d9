"""Regions whose guests can migrate."""

import contextlib

import pytest

from dev_cluster import KERNEL_VERSION
from migrating_guests import PACKET_PATHS, MigrationRegion


def start_region(cluster, packet_path, **options):
    if packet_path != "user-space" and KERNEL_VERSION < (6, 1):
        pytest.skip("needs Linux 6.1")
    return MigrationRegion(cluster, packet_path, **options)


@pytest.fixture(scope="module", params=PACKET_PATHS)
def region(request, create_module_cluster):
    """Its tests use guests of their own, and repair their faults."""
    cluster = create_module_cluster()
    with start_region(cluster, request.param) as started:
        yield started
    cluster.stop()


@pytest.fixture
def create_region(create_cluster):
    with contextlib.ExitStack() as stack:
        yield lambda *arguments, **options: stack.enter_context(start_region(create_cluster(), *arguments, **options))
